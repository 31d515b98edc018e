#include "space/mover/bounded_packing.h"

#include <algorithm>
#include <bit>

#include "base/check.h"

namespace gyrefs::space {
namespace {

// A range and its gap take at least one byte each.
constexpr size_t kMinEncodedRangeSize = 2;
constexpr size_t kMaxPackedRangeCount = PackedRanges::kMaxEncodedSize / kMinEncodedRangeSize;
// The alignment is at most this fraction of the mean distance between two ranges. Nearly all lengths are then
// among the 128 that have an index of one byte, and the rounding keeps about 3% of the bytes.
constexpr uint64_t kAlignmentDivisor = 32;
// Bounds the number of attempts, each of which encodes all ranges.
constexpr size_t kMinReductionDivisor = 64;

// Returns the part of `gap` that has aligned bounds, except those that it shares with `readable`.
Range align_gap(Range gap, Range readable, uint64_t alignment) {
  if (gap.begin != readable.begin) gap.begin = (gap.begin + alignment - 1) / alignment * alignment;
  if (gap.end != readable.end) gap.end = gap.end / alignment * alignment;
  return gap;
}

std::shared_ptr<const PackedRanges> encode_within_limit(const RangeSet& bytes) {
  auto packing = std::make_shared<const PackedRanges>(bytes);
  return packing->get_encoding().size() <= PackedRanges::kMaxEncodedSize ? packing : nullptr;
}

// The bounds of a packing are permanent, so many distinct lengths would leave no room for later gaps.
bool is_compact(const PackedRanges& packing) {
  return packing.get_encoding().size() <=
         PackedRanges::kMaxEncodedSize / 4 + kMinEncodedRangeSize * packing.get_range_count();
}

}  // namespace

std::shared_ptr<const PackedRanges> make_bounded_packing(const RangeSet& live_bytes,
                                                         const RangeSet& readable_bytes) {
  if (live_bytes.get_range_count() <= kMaxPackedRangeCount) {
    auto packing = encode_within_limit(live_bytes);
    if (packing && is_compact(*packing)) return packing;
  }
  const uint64_t mean_distance =
      readable_bytes.get_total_length() / std::min(live_bytes.get_range_count(), kMaxPackedRangeCount);
  const uint64_t alignment = std::bit_floor(std::max<uint64_t>(1, mean_distance / kAlignmentDivisor));
  RangeSet bytes = readable_bytes;
  // Only the omission of one of these adds a range.
  std::vector<Range> inner_gaps;
  for (const Range& readable : readable_bytes.get_ranges()) {
    for (const Range& gap : live_bytes.get_gaps(readable)) {
      const Range aligned = align_gap(gap, readable, alignment);
      if (aligned.is_empty()) continue;
      bytes.erase(aligned);
      if (gap.begin != readable.begin && gap.end != readable.end) inner_gaps.push_back(aligned);
    }
  }
  for (const Range& range : live_bytes.get_ranges()) GYREFS_CHECK(bytes.contains(range));
  std::ranges::sort(inner_gaps, std::greater(), [](Range gap) { return std::pair(gap.get_length(), gap); });
  const auto close_shortest_gaps = [&](size_t gap_count) {
    for (; gap_count > 0 && !inner_gaps.empty(); --gap_count, inner_gaps.pop_back())
      bytes.insert(inner_gaps.back());
  };
  close_shortest_gaps(Range{kMaxPackedRangeCount, bytes.get_range_count()}.get_length());
  for (;;) {
    auto packing = std::make_shared<const PackedRanges>(bytes);
    const size_t size = packing->get_encoding().size();
    if (size <= PackedRanges::kMaxEncodedSize) return packing;
    if (inner_gaps.empty()) break;
    const size_t excess_range_count = bytes.get_range_count() * (size - PackedRanges::kMaxEncodedSize) / size;
    close_shortest_gaps(excess_range_count + kMaxPackedRangeCount / kMinReductionDivisor);
  }
  auto packing = encode_within_limit(live_bytes);
  return packing ? packing : encode_within_limit(readable_bytes);
}

}  // namespace gyrefs::space
