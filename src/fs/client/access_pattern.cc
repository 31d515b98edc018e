#include "fs/client/access_pattern.h"

#include <cmath>

namespace gyrefs::fs {
namespace {

// The window holds what the reader consumes in this time, within the two bounds. In a saturated cluster, a
// larger one only lengthens the queues.
constexpr std::chrono::duration<double> kReadAheadDuration = 60ms;
constexpr uint64_t kMinWindowLimit = 4 * kMiB;
constexpr uint64_t kMaxWindowLimit = 32 * kMiB;
// Below this size, the number of requests limits a reader that is not sequential, and not their latency.
constexpr uint64_t kMinNonsequentialReadSize = 32 * kKiB;
// One adjacent extent is common by chance where several writers share a node.
constexpr uint64_t kMinConsecutiveExtentCount = 2;

}  // namespace

ReadAheadPlan AccessPattern::plan_read_ahead(Range range, const std::vector<Mapping>& mappings,
                                             uint64_t file_size, uint64_t max_window_size, TimePoint now) {
  const uint64_t size = range.get_length();
  const Duration read_interval = now - std::exchange(last_read_time_, now);
  const Range previous = std::exchange(last_range_, range);
  recent_bytes_ += static_cast<double>(previous.get_length());
  recent_bytes_ *= std::exp(-read_interval / kReadAheadDuration);
  const bool may_be_strided = range.begin > previous.end && size == previous.get_length();
  const uint64_t previous_stride = std::exchange(stride_, may_be_strided ? range.begin - previous.begin : 0);
  if (stride_ != previous_stride) prefetched_end_ = 0;

  if (range.begin == previous.end) {
    grow_window(size, max_window_size);
    return plan_sequential_reads(range, file_size);
  }
  if (size >= kMinNonsequentialReadSize && may_be_strided && stride_ == previous_stride) {
    grow_window(size, max_window_size);
    return plan_strided_reads(range, file_size);
  }
  prefetched_end_ = 0;
  if (size >= kMinNonsequentialReadSize && advance_region_position(mappings)) {
    grow_window(size, max_window_size);
    return plan_region_reads();
  }
  window_size_ = 0;
  return {};
}

void AccessPattern::grow_window(uint64_t read_size, uint64_t max_window_size) {
  const auto limit =
      static_cast<uint64_t>(std::clamp<double>(recent_bytes_, kMinWindowLimit, kMaxWindowLimit));
  // The second bound keeps the work for a short sequence proportional to its bytes.
  window_size_ =
      std::min({std::max(2 * window_size_, read_size), window_size_ + 8 * read_size, limit, max_window_size});
}

ReadAheadPlan AccessPattern::plan_sequential_reads(Range range, uint64_t file_size) {
  const Range window{std::max(prefetched_end_, range.end), range.end + window_size_};
  // Requests of a quarter of the window are large enough to be efficient, and keep the rest in flight.
  if (window.get_length() <= window_size_ / 4 || window.begin >= file_size) return {};
  prefetched_end_ = std::min(window.end, file_size);
  return {.file_ranges = {{window.begin, prefetched_end_}}, .sequential_window_size = window_size_};
}

ReadAheadPlan AccessPattern::plan_strided_reads(Range range, uint64_t file_size) {
  constexpr uint64_t kMaxRangeCount = 16;
  const uint64_t size = std::min(range.get_length(), window_size_);
  const uint64_t range_count = size == 0 ? 0 : std::min(kMaxRangeCount, window_size_ / size);
  ReadAheadPlan plan;
  uint64_t offset = range.begin + stride_;
  for (uint64_t index = 0; index < range_count && offset < file_size; ++index, offset += stride_) {
    if (offset < prefetched_end_) continue;
    prefetched_end_ = std::min(offset + size, file_size);
    plan.file_ranges.push_back({offset, prefetched_end_});
  }
  return plan;
}

// The successive writes of one writer are adjacent in its regions, whatever their offsets in the file.
bool AccessPattern::advance_region_position(const std::vector<Mapping>& mappings) {
  if (mappings.empty() || mappings.back().kind != Mapping::Kind::kExtent) return false;
  const Mapping& first = mappings.front();
  if (first.region == region_ && first.region_offset == region_offset_) {
    ++consecutive_read_count_;
  } else if (first.region_offset > 0) {
    consecutive_read_count_ = region_prefetched_end_ = 0;
  }
  if (std::exchange(region_, mappings.back().region) != mappings.back().region) region_prefetched_end_ = 0;
  region_offset_ = space::get_padded_range(mappings.back().get_extent()).end;
  return consecutive_read_count_ >= kMinConsecutiveExtentCount;
}

ReadAheadPlan AccessPattern::plan_region_reads() {
  const Range window{std::max(region_prefetched_end_, region_offset_), region_offset_ + window_size_};
  if (window.get_length() <= window_size_ / 4) return {};
  region_prefetched_end_ = window.end;
  return {.speculative_extent = space::make_extent(region_, window)};
}

}  // namespace gyrefs::fs
