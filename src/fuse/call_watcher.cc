#include "fuse/call_watcher.h"

#include <sys/syscall.h>

#include "base/timeouts.h"

namespace gyrefs::fuse {
namespace {

constexpr Duration kWatchPollInterval = 1s;
// A transfer of another call is executed at its first request, or is one of many independent operations.
constexpr std::array kSteppedTransferCalls{SYS_sendfile, SYS_execve, SYS_execveat};

// Returns false if `call` is no system call with one timeout.
Result<bool> arm_watch(const CallerThread& thread, uint32_t opcode, CallWatch& watch) {
  ASSIGN_OR_RETURN(watch.registers, thread.get_system_call());
  const int64_t number = watch.registers.number;
  const bool is_transfer = opcode == FUSE_READ || opcode == FUSE_WRITE;
  if (number < 0 || number == SYS_io_uring_enter || number == SYS_io_submit ||
      (is_transfer && std::ranges::find(kSteppedTransferCalls, number) == kSteppedTransferCalls.end())) {
    return false;
  }
  RETURN_IF_ERROR(watch.breakpoint.arm(thread, watch.registers));
  return true;
}

}  // namespace

// A signal handler and a new program run without passing the breakpoint, but their calls have other
// registers.
Task<> CallWatcher::confirm_call(const Request& request) {
  const std::shared_ptr<CallWatch> watch = context_.threads.get_state(request).call.watch;
  if (!watch->breakpoint.has_triggered()) {
    const Request inspected = make_inspection_request(request);
    const Result<SystemCall> call =
        co_await context_.callers.inspect_caller(inspected, std::mem_fn(&CallerThread::get_system_call));
    if (call.ok() ? *call == watch->registers : has_error(call, ETIMEDOUT)) co_return;
  }
  context_.threads.get_state(request).call.end_watched_call();
}

// The wait for a file lock has no timeout, and no thread waits for a RELEASE.
bool CallWatcher::can_start_watch(const Request& request) const {
  const uint32_t opcode = request.header.opcode;
  return request.header.pid != 0 && opcode != FUSE_SETLKW && opcode != FUSE_RELEASE &&
         opcode != FUSE_RELEASEDIR && context_.threads.get_state(request).call.watch == nullptr &&
         !context_.is_agent_request(request);
}

Task<> CallWatcher::watch_stalled_call(const Request& request) {
  co_await context_.runtime.sleep_for(CallTimer::kWatchDelay);
  co_await start_watch(request);
}

Task<> CallWatcher::start_watch(const Request& request) {
  context_.threads.get_state(request).call.unwatched_duration = {};
  const auto watch = std::make_shared<CallWatch>();
  context_.tasks->spawn(release_watch(request.header, watch));
  const Request inspected = make_inspection_request(request);
  const auto arm = [watch, opcode = request.header.opcode](const CallerThread& thread) {
    return arm_watch(thread, opcode, *watch);
  };
  if (!(co_await context_.callers.inspect_caller(inspected, arm)).value_or(false)) co_return;
  context_.count_event("watched_call_count");
  context_.threads.get_state(request).call.watch = watch;
}

Request CallWatcher::make_inspection_request(const Request& request) const {
  return {.header = request.header,
          .deadline = context_.runtime.get_time() + SessionContext::kPathInspectionTimeout};
}

// Has the last reference, and passes it to a thread of the user, because the destruction can block.
Task<> CallWatcher::release_watch(fuse_in_header header, std::shared_ptr<CallWatch> watch) {
  const Request request{.header = header};
  do {
    co_await context_.runtime.sleep_for(kWatchPollInterval);
    ThreadState& thread = context_.threads.get_state(request);
    if (thread.call.watch != watch) continue;
    // A thread that has ended or has executed a program never reaches the breakpoint.
    const bool is_silent = context_.runtime.get_time() >
                           thread.request_time + context_.config.operation_timeout + kMaxSystemCallDuration;
    if (is_silent || watch->breakpoint.has_triggered()) thread.call.end_watched_call();
  } while (watch.use_count() > 1);
  auto release = [owned = std::move(watch)](const CallerThread&) { return Status(); };
  (co_await context_.callers.inspect_caller(request, std::move(release))).IgnoreError();
}

}  // namespace gyrefs::fuse
