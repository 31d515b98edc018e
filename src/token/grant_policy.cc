#include "token/grant_policy.h"

#include <utility>

namespace gyrefs::token {
namespace {

// A file is quiet after this time without a conflict and without a change of the requesting node.
constexpr Duration kQuietPeriod = 5s;
// A holder is idle after this time, or this many revokes, without a use.
constexpr Duration kIdlePeriod = 1s;
constexpr uint32_t kIdleRevokeCount = 3;
constexpr uint64_t kClassicBlockSize = 1 * kMiB;

Range get_hull(Range first, Range second) {
  return first.is_empty() ? second
                          : Range{std::min(first.begin, second.begin), std::max(first.end, second.end)};
}

}  // namespace

void GrantHistory::record_grant(Range required, Range granted, TokenMode mode) {
  last_required_offset = required.begin;
  if (granted == required) return;
  speculative_read = get_hull(speculative_read, granted);
  if (mode == TokenMode::kWrite) speculative_write = get_hull(speculative_write, granted);
}

// The request behind a claim is unknown. An unbounded range is probably a widened one.
void GrantHistory::record_claim(Range range, TokenMode mode) {
  if (range.end == kInfinity) record_grant({range.begin, range.begin}, range, mode);
}

void GrantPolicy::record_request(Incarnation client, TokenMode mode, TimePoint now) {
  const bool is_other_client = std::exchange(last_client_, client) != client;
  if (!is_contended(now)) return;
  if (is_other_client) contended_until_ = now + kQuietPeriod;
  if (mode == TokenMode::kWrite) written_until_ = now + kQuietPeriod;
}

void GrantPolicy::record_conflict(TokenMode mode, TimePoint now) {
  contended_until_ = now + kQuietPeriod;
  if (mode == TokenMode::kWrite) written_until_ = contended_until_;
}

bool GrantPolicy::expects_conflict(TokenMode mode, TimePoint now) const {
  return now < (mode == TokenMode::kWrite ? contended_until_ : written_until_);
}

Range GrantPolicy::round_request(Range required) const {
  if (!is_classic_) return required;
  const uint64_t last_block = (required.end - 1) / kClassicBlockSize;
  return {required.begin - required.begin % kClassicBlockSize,
          last_block == kInfinity / kClassicBlockSize ? kInfinity : (last_block + 1) * kClassicBlockSize};
}

bool GrantPolicy::should_widen_grant(TokenMode mode, TimePoint now) const {
  return is_classic_ || !expects_conflict(mode, now);
}

Range GrantPolicy::select_revoke_range(Range required, TokenMode retained_mode, GrantHistory& holder) const {
  if (is_classic_) {
    // Both nodes are expected to continue sequentially, so the holder keeps the side that it is working on.
    if (holder.last_required_offset <= required.begin) return {required.begin, kInfinity};
    return {required.begin, std::max(required.end, holder.last_required_offset)};
  }
  Range& speculative = retained_mode == TokenMode::kNone ? holder.speculative_read : holder.speculative_write;
  if (!speculative.overlaps(required)) return required;
  const Range range = get_hull(std::exchange(speculative, {}), required);
  holder.speculative_write = {};
  return range;
}

void UsageHistory::record_use(TimePoint now) {
  last_use_time_ = now;
  revoke_count_ = 0;
}

bool UsageHistory::record_revoke(TokenPolicy policy, TimePoint now) {
  ++revoke_count_;
  return policy == TokenPolicy::kAdaptive &&
         (revoke_count_ >= kIdleRevokeCount || now - last_use_time_ >= kIdlePeriod);
}

}  // namespace gyrefs::token
