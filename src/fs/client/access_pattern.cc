#include "fs/client/access_pattern.h"

#include <cmath>
#include <utility>

namespace gyrefs::fs {
namespace {

// The window holds what the reader consumes in this time, within the two bounds. In a saturated cluster, a
// larger one only lengthens the queues.
constexpr std::chrono::duration<double> kReadAheadDuration = 60ms;
constexpr uint64_t kMinWindowLimit = 4 * kMiB;
constexpr uint64_t kMaxWindowLimit = 32 * kMiB;
// Below this size, the number of requests limits a strided reader, and not their latency.
constexpr uint64_t kMinStridedReadSize = 32 * kKiB;

}  // namespace

ReadAheadPlan AccessPattern::plan_read_ahead(Range range, uint64_t end_offset, uint64_t max_window_size,
                                             TimePoint now) {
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
    return plan_sequential_reads(range, end_offset);
  }
  if (size >= kMinStridedReadSize && may_be_strided && stride_ == previous_stride) {
    grow_window(size, max_window_size);
    return plan_strided_reads(range, end_offset);
  }
  window_size_ = prefetched_end_ = 0;
  return {};
}

void AccessPattern::grow_window(uint64_t read_size, uint64_t max_window_size) {
  const auto limit =
      static_cast<uint64_t>(std::clamp<double>(recent_bytes_, kMinWindowLimit, kMaxWindowLimit));
  // The second bound keeps the work for a short sequence proportional to its bytes.
  window_size_ =
      std::min({std::max(2 * window_size_, read_size), window_size_ + 8 * read_size, limit, max_window_size});
}

ReadAheadPlan AccessPattern::plan_sequential_reads(Range range, uint64_t end_offset) {
  const Range window{std::max(prefetched_end_, range.end), range.end + window_size_};
  // Requests of a quarter of the window are large enough to be efficient, and keep the rest in flight.
  if (window.get_length() <= window_size_ / 4 || window.begin >= end_offset) return {};
  prefetched_end_ = std::min(window.end, end_offset);
  return {.file_ranges = {{window.begin, prefetched_end_}}, .sequential_window_size = window_size_};
}

ReadAheadPlan AccessPattern::plan_strided_reads(Range range, uint64_t end_offset) {
  constexpr uint64_t kMaxRangeCount = 16;
  const uint64_t size = std::min(range.get_length(), window_size_);
  const uint64_t range_count = size == 0 ? 0 : std::min(kMaxRangeCount, window_size_ / size);
  ReadAheadPlan plan;
  uint64_t offset = range.begin + stride_;
  for (uint64_t index = 0; index < range_count && offset < end_offset; ++index, offset += stride_) {
    if (offset < prefetched_end_) continue;
    prefetched_end_ = std::min(offset + size, end_offset);
    plan.file_ranges.push_back({offset, prefetched_end_});
  }
  return plan;
}

uint64_t SequentialRuns::record_run(Range run) {
  constexpr uint64_t kMinRunSize = 1 * kMiB;
  constexpr size_t kMaxRunCount = 1024;
  // A start that a reader has passed is no boundary.
  start_offsets_.erase(start_offsets_.upper_bound(run.begin), start_offsets_.lower_bound(run.end));
  if (run.get_length() >= kMinRunSize && start_offsets_.size() < kMaxRunCount)
    start_offsets_.insert(run.begin);
  const auto next_start = start_offsets_.lower_bound(run.end);
  return next_start == start_offsets_.end() ? kInfinity : *next_start;
}

}  // namespace gyrefs::fs
