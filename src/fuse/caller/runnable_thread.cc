#include "fuse/caller/runnable_thread.h"

#include <absl/strings/match.h>
#include <unistd.h>

#include "runtime/linux/clocks.h"

namespace gyrefs::fuse {
namespace {

// The reported processor time of a running thread lags by up to one clock tick of 10 ms.
constexpr Duration kSectionCpuTime = 20ms;
// Reading the stack blocks while the thread is in execve, unlike reading its status and schedstat files. So
// it is read only for a thread that is short of processor time.
constexpr Duration kStackCheckDelay = 50ms;
constexpr Duration kMinSectionPollInterval = 20us;
constexpr Duration kMaxSectionPollInterval = 2ms;

}  // namespace

Result<bool> is_runnable(const CallerThread& thread) {
  const Result<std::string> status = thread.read_file("status");
  if (status.ok()) return absl::StrContains(*status, "\nState:\tR");
  for (const int error : {ENOENT, ESRCH, EACCES, EPERM}) {
    if (has_error(status, error)) return false;
  }
  return status.status();
}

bool RunnableThread::has_left_section(const CallerThread& observer) {
  const CallerThread thread = observer.get_other_thread(thread_id_);
  if (!is_runnable(thread).value_or(true)) return true;
  const std::optional<uint64_t> nanoseconds =
      find_labelled_number(thread.read_file("schedstat").value_or(""), "");
  if (!nanoseconds) return false;
  const Duration cpu_time(*nanoseconds);
  if (!first_cpu_time_) {
    first_cpu_time_ = cpu_time;
    first_poll_time_ = get_boot_time();
  }
  if (cpu_time >= *first_cpu_time_ + kSectionCpuTime) return true;
  return get_boot_time() >= first_poll_time_ + kStackCheckDelay && is_preempted_elsewhere(thread);
}

// The stack of a running thread is empty, and that of a thread that starts to run during the read is
// incomplete. So two consecutive reads must agree.
bool RunnableThread::is_preempted_elsewhere(const CallerThread& thread) {
  const std::string stack = thread.read_file("stack").value_or("");
  const bool is_elsewhere =
      !stack.empty() && std::ranges::none_of(function_names_, [&](std::string_view name) {
        return stack.find(name) != std::string::npos;
      });
  return std::exchange(was_preempted_elsewhere_, is_elsewhere) && is_elsewhere;
}

// Each poll is a job of its own, so a thread that gets no processor does not occupy a thread of `inspector`.
Task<> wait_for_runnable_threads(CallerInspector& inspector, Runtime& runtime, uint32_t user_id,
                                 std::vector<RunnableThread> threads) {
  const auto poll_threads = [](const std::vector<RunnableThread>& polled_threads,
                               const CallerThread& observer) {
    std::vector<RunnableThread> remaining_threads;
    for (RunnableThread thread : polled_threads) {
      if (!thread.has_left_section(observer)) remaining_threads.push_back(thread);
    }
    return Result<std::vector<RunnableThread>>(std::move(remaining_threads));
  };
  for (Duration delay = kMinSectionPollInterval; !threads.empty();
       delay = std::min(2 * delay, kMaxSectionPollInterval)) {
    Result<std::vector<RunnableThread>> remaining_threads = co_await inspector.inspect_thread(
        user_id, getpid(), TimePoint::max(), std::bind_front(poll_threads, threads));
    if (remaining_threads.ok()) threads = *std::move(remaining_threads);
    if (!threads.empty()) co_await runtime.sleep_for(delay);
  }
}

}  // namespace gyrefs::fuse
