#include "token/mode_ranges.h"

namespace gyrefs::token {

void ModeRanges::raise_mode(Range range, TokenMode mode) {
  if (mode >= TokenMode::kRead) readable_.insert(range);
  if (mode == TokenMode::kWrite) writable_.insert(range);
}

void ModeRanges::lower_mode(Range range, TokenMode mode) {
  if (mode <= TokenMode::kRead) writable_.erase(range);
  if (mode == TokenMode::kNone) readable_.erase(range);
}

void ModeRanges::merge(const ModeRanges& other, Range window) {
  for (const Range& range : other.readable_.get_ranges(window)) readable_.insert(range);
  for (const Range& range : other.writable_.get_ranges(window)) writable_.insert(range);
}

void ModeRanges::visit_ranges(absl::FunctionRef<void(Range, TokenMode)> visit) const {
  for (const Range range : writable_.get_ranges()) visit(range, TokenMode::kWrite);
  for (const Range range : readable_.get_ranges()) {
    for (const Range part : writable_.get_gaps(range)) visit(part, TokenMode::kRead);
  }
}

void ModeRanges::send_claims(ShardClient& shards, TokenMessage claim) const {
  claim.type = MessageType::kClaim;
  visit_ranges([&](Range range, TokenMode mode) {
    claim.range = range;
    claim.mode = mode;
    shards.send(claim);
  });
}

ModeRanges ReleaseLog::apply_to_grant(const Environment& environment, const TokenMessage& grant) {
  std::erase_if(releases_, [&](const Release& release) { return release.sequence < grant.processed_count; });
  ModeRanges granted;
  granted.raise_mode(grant.range, grant.mode);
  if (!GYREFS_GUARD(crossing_release)) return granted;
  for (const Release& release : releases_) {
    if (release.range.overlaps(grant.range)) environment.count_event("probe_token_release_crosses_grant");
    granted.lower_mode(release.range, release.mode);
  }
  return granted;
}

}  // namespace gyrefs::token
