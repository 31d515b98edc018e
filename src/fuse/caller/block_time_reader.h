#pragma once

#include <map>

#include "fuse/caller/caller_thread.h"

namespace gyrefs::fuse {

// Reads the times at which threads have blocked, which is the order of the waiters of a kernel lock.
//
// /proc/TID/sched shows that time on the task clock of the thread's processor. Such a clock omits stolen and
// interrupt time, so those of two processors can differ by seconds. The calling thread therefore runs once on
// each of the processors, and measures the offset. An offset drifts, so use an instance for one inspection.
class BlockTimeReader {
 public:
  // Returns a time of get_boot_time for the blocked `thread`. Fails if the kernel has no such file, or if the
  // affinity of the calling thread excludes the processor. Blocks like CallerThread.
  Result<TimePoint> read_block_time(const CallerThread& thread);

 private:
  // By processor: the time of get_boot_time at which its task clock would have been 0.
  std::map<uint32_t, TimePoint> clock_origins_;
};

}  // namespace gyrefs::fuse
