#include "fuse/position_corrector.h"

#include <absl/strings/str_cat.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <mutex>

#include "fuse/caller_thread.h"
#include "runtime/linux/raw_calls.h"

namespace gyrefs::fuse {

struct PositionCorrector::Target {
  // Held during the seek, so that the last one has the latest position.
  std::mutex mutex;
  std::atomic<uint64_t> position = 0;
};

namespace {

// A seek waits for the writes of other threads to the same open file, and each of those may need a correction
// before its reply. So there must be a thread for every caller.
constexpr size_t kMaxCorrectionCountPerUser = 4096;

// pidfd_getfd came with Linux 5.6, and nothing older gives access to the descriptor of another process.
bool can_duplicate_descriptors() { return syscall(__NR_pidfd_getfd, -1, -1, 0) < 0 && errno == EBADF; }

void seek_descriptor(const CallerThread& thread, int descriptor, uint64_t inode_number,
                     PositionCorrector::Target& target) {
  // Another thread may have closed the descriptor, and opened another file.
  if (thread.get_inode_number(descriptor).value_or(0) != inode_number) return;
  const auto process_id = find_labelled_number(thread.read_file("status").value_or(""), "Tgid:");
  const auto process = static_cast<int>(syscall(__NR_pidfd_open, process_id.value_or(0), 0));
  if (process < 0) return;
  const auto duplicate = static_cast<int>(syscall(__NR_pidfd_getfd, process, descriptor, 0));
  close_raw(process);
  if (duplicate < 0) return;
  {
    const std::lock_guard lock(target.mutex);
    seek_raw(duplicate, target.position.load());
  }
  close_raw(duplicate);
}

// Returns nullopt if the traced thread has ended, and otherwise the signal that it was about to receive, or
// 0.
std::optional<long> wait_for_stop(pid_t thread_id) {
  int status = 0;
  if (waitpid(thread_id, &status, __WALL | __WNOTHREAD) != thread_id || !WIFSTOPPED(status)) return {};
  return status >> 16 == PTRACE_EVENT_STOP ? 0 : WSTOPSIG(status);
}

}  // namespace

PositionCorrector::PositionCorrector(const Environment& environment)
    : environment_(environment), threads_(environment, kMaxCorrectionCountPerUser) {}

Task<> PositionCorrector::correct_position(const Request& request, Append append) {
  const auto entry = targets_.find(append.file_number);
  std::shared_ptr<Target> target = entry != targets_.end() ? entry->second.lock() : nullptr;
  // A correction in progress can store an earlier position after this call has returned.
  if (target == nullptr && append.position == append.kernel_position) co_return;
  if (target == nullptr) targets_[append.file_number] = target = std::make_shared<Target>();
  target->position = append.position;

  const auto is_traced = std::make_shared<std::atomic<bool>>(false);
  UserThreadPool::Function function = [target = std::move(target), is_traced, descriptor = append.descriptor,
                                       thread_id = static_cast<pid_t>(request.header.pid),
                                       inode = request.inode](UserThreadPool::Job& job) mutable {
    if (job.is_cancelled() || !can_duplicate_descriptors() ||
        ptrace(PTRACE_SEIZE, thread_id, nullptr, nullptr) != 0)
      return;
    ptrace(PTRACE_INTERRUPT, thread_id, nullptr, nullptr);
    // After a cancellation, the reply may have preceded the interrupt.
    const bool is_in_time = !job.is_cancelled();
    *is_traced = is_in_time;
    job.resume_waiter();
    const std::optional<long> signal_number = wait_for_stop(thread_id);
    if (!signal_number) return;
    const std::atomic<bool> is_cancelled = false;
    if (is_in_time) seek_descriptor(CallerThread(thread_id, is_cancelled), descriptor, inode, *target);
    target.reset();
    // A thread that was killed meanwhile has to be reaped.
    if (ptrace(PTRACE_DETACH, thread_id, nullptr, *signal_number) != 0) wait_for_stop(thread_id);
  };
  co_await threads_.run_function(request.header.uid, std::move(function), request.deadline);
  environment_.count_event(*is_traced ? "position_correction_count" : "position_correction_failure_count");
}

}  // namespace gyrefs::fuse
