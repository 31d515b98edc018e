#include "fuse/caller/block_time_reader.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>
#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "runtime/linux/clocks.h"

namespace gyrefs::fuse {
namespace {

// Returns the task clock at the last accounting of the thread's processor time.
Result<Duration> read_task_clock(const CallerThread& thread) {
  ASSIGN_OR_RETURN(const std::string text, thread.read_file("sched"));
  const size_t position = text.rfind("\nse.exec_start ");
  // The label, a colon, and milliseconds with six decimals.
  const std::vector<std::string> fields = absl::StrSplit(text.substr(std::min(position, text.size()), 128),
                                                         absl::ByAnyChar(" \n"), absl::SkipEmpty());
  double milliseconds = 0;
  if (fields.size() < 3 || !absl::SimpleAtod(fields[2], &milliseconds))
    return make_error(EPROTO, "/proc/TID/sched has no se.exec_start");
  return std::chrono::duration_cast<Duration>(milliseconds * 1ms);
}

Result<uint32_t> read_last_processor(const CallerThread& thread) {
  // The position in /proc/PID/stat after the command name.
  constexpr size_t kProcessorIndex = 36;
  ASSIGN_OR_RETURN(const std::string text, thread.read_file(absl::StrCat("task/", thread.get_id(), "/stat")));
  const std::vector<std::string> fields =
      absl::StrSplit(text.substr(text.rfind(')') + 1), ' ', absl::SkipEmpty());
  uint32_t processor = 0;
  if (fields.size() <= kProcessorIndex || !absl::SimpleAtoi(fields[kProcessorIndex], &processor))
    return make_error(EPROTO, "/proc/TID/stat has no processor");
  return processor;
}

Result<TimePoint> measure_clock_origin(const CallerThread& calling_thread, uint32_t processor) {
  cpu_set_t affinity;
  if (sched_getaffinity(0, sizeof(affinity), &affinity) != 0) return make_error(errno);
  if (!CPU_ISSET(processor, &affinity)) return make_error(EPERM, "the affinity excludes the processor");
  cpu_set_t single_processor;
  CPU_ZERO(&single_processor);
  CPU_SET(processor, &single_processor);
  if (sched_setaffinity(0, sizeof(single_processor), &single_processor) != 0) return make_error(errno);
  const absl::Cleanup restore_affinity = [&] { sched_setaffinity(0, sizeof(affinity), &affinity); };
  // A preemption between the two readings would subtract its duration from the origin.
  constexpr int kMaxAttemptCount = 3;
  constexpr Duration kMaxReadDuration = 500us;
  for (int attempt = 1;; ++attempt) {
    const TimePoint start_time = get_boot_time();
    // This call accounts the processor time of the thread.
    timespec processor_time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &processor_time);
    ASSIGN_OR_RETURN(const Duration task_clock, read_task_clock(calling_thread));
    if (attempt == kMaxAttemptCount || get_boot_time() - start_time <= kMaxReadDuration)
      return start_time - task_clock;
  }
}

}  // namespace

Result<TimePoint> BlockTimeReader::read_block_time(const CallerThread& thread) {
  ASSIGN_OR_RETURN(const Duration task_clock, read_task_clock(thread));
  ASSIGN_OR_RETURN(const uint32_t processor, read_last_processor(thread));
  if (!clock_origins_.contains(processor)) {
    const CallerThread calling_thread = thread.get_other_thread(syscall(SYS_gettid), IdNamespace::kDaemon);
    ASSIGN_OR_RETURN(const TimePoint origin, measure_clock_origin(calling_thread, processor));
    clock_origins_[processor] = origin;
  }
  return clock_origins_.at(processor) + task_clock;
}

}  // namespace gyrefs::fuse
