#include "fs/client/mapping_window.h"

namespace gyrefs::fs {
namespace {

// The size of a reply while it is unknown whether a full one would be used.
constexpr uint32_t kProbeMappingCount = 32;
// After this many long skips, only the margin is fetched. Random reads rarely reach it.
constexpr uint64_t kStridedSkipCount = 4;
// Keeps the sum of a span and a file offset below kInfinity.
constexpr uint64_t kMaxMeanDistance = uint64_t{1} << 50;

Range add_margin(Range range, uint64_t margin) {
  return {range.begin - std::min(range.begin, margin), range.end + std::min(margin, kInfinity - range.end)};
}

}  // namespace

MappingFetch MappingWindow::plan_fetch(Range gap, const MappingSet& cached_mappings,
                                       uint64_t long_skip_count) {
  if (mean_distance_ == 0) return plan_first_fetch(gap);
  // One reply has both margins, so it reaches the gap. If it does not, it lowers mean_distance_.
  const auto get_max_margin = [&](uint32_t mapping_count) { return estimate_span(mapping_count) / 5 * 2; };
  const Range neighborhood = add_margin(gap, margin_ + 1);
  const bool has_neighbor =
      is_pending(neighborhood) || cached_mappings.get_gaps(neighborhood) != std::vector{neighborhood};
  margin_ = has_neighbor ? margin_ + margin_ / 2 + mean_distance_ : margin_ - divide_rounding_up(margin_, 32);
  margin_ = std::min(margin_, get_max_margin(kMaxMapReplyCount));

  const bool is_strided = long_skip_count >= kStridedSkipCount;
  const uint32_t max_count = long_skip_count == 0 || is_strided ? kMaxMapReplyCount : kProbeMappingCount;
  Range range = add_margin(gap, std::min(margin_, get_max_margin(max_count)));
  range.begin = cached_mappings.get_gaps({range.begin, gap.begin + 1}).back().begin;
  return {{range.begin, is_strided ? range.end : kInfinity}, max_count};
}

// A large read is taken to have about one mapping, so that one request serves the adjacent ranks too. If that
// is wrong, the reply corrects mean_distance_.
MappingFetch MappingWindow::plan_first_fetch(Range gap) {
  constexpr uint32_t kMarginMappingCount = 64;
  if (gap.get_length() < kMinLargeReadSize) return {{gap.begin, kInfinity}, kProbeMappingCount};
  mean_distance_ = std::min(gap.get_length(), kMaxMeanDistance);
  return {{add_margin(gap, estimate_span(kMarginMappingCount)).begin, kInfinity}, kMaxMapReplyCount};
}

void MappingWindow::record_full_reply(uint64_t length, uint32_t mapping_count) {
  mean_distance_ = std::clamp<uint64_t>(length / mapping_count, 1, kMaxMeanDistance);
}

bool MappingWindow::is_pending(Range range) const {
  return std::ranges::any_of(pending_ranges_, [&](Range pending) { return pending.overlaps(range); });
}

uint64_t MappingWindow::estimate_span(uint32_t mapping_count) const {
  return mean_distance_ == 0 ? kInfinity : mean_distance_ * mapping_count;
}

Range MappingWindow::predict_reply_range(Range gap, const MappingFetch& fetch) const {
  if (mean_distance_ == 0) return gap;
  return fetch.range.intersect({0, fetch.range.begin + estimate_span(fetch.max_count)});
}

}  // namespace gyrefs::fs
