#pragma once

#include <algorithm>

#include "base/types.h"

namespace gyrefs::fuse {

// Decides whether a worker or the event loop reads the next request of a device.
//
// The kernel copies a write's data during the read, and the size is not known beforehand. A read on a worker
// waits behind the coding of payloads, and for a core, while the caller of an append holds the inode lock. So
// on a machine with few cores, workers read only while the copies would take a large share of the event
// loop's time.
class ReadPolicy {
 public:
  static constexpr uint64_t kMaxInlineBytesPerSecond = 200 * kMiB;
  static constexpr uint64_t kMaxInlineBurstSize = 16 * kMiB;
  static constexpr int kWorkerRequestCountAfterLargeWrite = 8;

  // `core_count` is 0 if it is too large to count.
  explicit ReadPolicy(int core_count) : has_few_cores_(core_count == 1 || core_count == 2) {}

  bool should_use_worker(TimePoint now) const {
    return worker_request_count_ > 0 &&
           (!has_few_cores_ || drain_time_ > now + get_drain_duration(kMaxInlineBurstSize));
  }
  void record_large_write(uint64_t size, TimePoint now) {
    worker_request_count_ = kWorkerRequestCountAfterLargeWrite;
    drain_time_ = std::min(std::max(drain_time_, now) + get_drain_duration(size),
                           now + get_drain_duration(2 * kMaxInlineBurstSize));
  }
  void record_small_request() { worker_request_count_ = std::max(worker_request_count_ - 1, 0); }

 private:
  static Duration get_drain_duration(uint64_t size) {
    return Duration(1s) * static_cast<int64_t>(size) / static_cast<int64_t>(kMaxInlineBytesPerSecond);
  }

  const bool has_few_cores_;
  // The number of further small requests that workers may read.
  int worker_request_count_ = 0;
  // The time at which a leaky bucket of the large writes is empty.
  TimePoint drain_time_ = TimePoint::min();
};

}  // namespace gyrefs::fuse
