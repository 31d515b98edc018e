#pragma once

#include "fuse/caller_thread.h"

struct perf_event_mmap_page;

namespace gyrefs::fuse {

// Shows whether a thread has returned from its system call, without stopping or tracing the thread.
//
// It is a perf event on a hardware breakpoint at the return address, which writes one sample to a mapping and
// is then disabled. The mapping keeps the event alive, so no descriptor table does.
class ReturnBreakpoint {
 public:
  ReturnBreakpoint() = default;
  ReturnBreakpoint(const ReturnBreakpoint&) = delete;
  ReturnBreakpoint& operator=(const ReturnBreakpoint&) = delete;
  // Can block like a method of CallerThread.
  ~ReturnBreakpoint();

  // `thread` is blocked in `call`.
  Status arm(const CallerThread& thread, const SystemCall& call);
  // Follows a successful arm call. Never blocks.
  bool has_triggered() const;

 private:
  perf_event_mmap_page* mapping_ = nullptr;
};

}  // namespace gyrefs::fuse
