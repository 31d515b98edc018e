#pragma once

#include "fuse/caller/caller_inspector.h"

namespace gyrefs::fuse {

// Fails only for a transient reason. A thread that has ended, or that /proc hides, is not runnable.
Result<bool> is_runnable(const CallerThread& thread);

// An application thread that may have been preempted in a section of kernel code that does not sleep.
class RunnableThread {
 public:
  // Within the section, the kernel stack has a function whose name contains one of `function_names`, which
  // must be static.
  RunnableThread(uint32_t thread_id, std::span<const std::string_view> function_names)
      : thread_id_(thread_id), function_names_(function_names) {}

  // Returns true if the thread has blocked or ended, has used enough processor time since the first call, or
  // is preempted in other code. The last test needs CAP_SYS_ADMIN.
  bool has_left_section(const CallerThread& observer);

 private:
  bool is_preempted_elsewhere(const CallerThread& thread);

  uint32_t thread_id_;
  std::span<const std::string_view> function_names_;
  std::optional<Duration> first_cpu_time_;
  TimePoint first_poll_time_;
  bool was_preempted_elsewhere_ = false;
};

// Returns once has_left_section is true for all `threads`. It has no timeout, because the result that it
// protects would then be wrong. A caller with a deadline cancels it and fails.
Task<> wait_for_runnable_threads(CallerInspector& inspector, Runtime& runtime, uint32_t user_id,
                                 std::vector<RunnableThread> threads);

}  // namespace gyrefs::fuse
