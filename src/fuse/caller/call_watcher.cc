#include "fuse/caller/call_watcher.h"

#include <absl/strings/str_cat.h>
#include <sys/syscall.h>

namespace gyrefs::fuse {
namespace {

constexpr Duration kWatchDelay = CallTimer::kStallDuration / 2;

Result<std::optional<CallWatch>> identify_sendfile_call(const CallerThread& thread) {
  ASSIGN_OR_RETURN(const SystemCall registers, thread.get_system_call());
  if (registers.number != SYS_sendfile) return std::nullopt;
  ASSIGN_OR_RETURN(const std::string text, thread.read_file(absl::StrCat("task/", thread.get_id(), "/io")));
  return CallWatch{registers, find_labelled_number(text, "syscr:").value_or(0)};
}

}  // namespace

Task<> CallWatcher::confirm_call(const Request& request) {
  const Result<std::optional<CallWatch>> current = co_await inspect_call(request);
  CallState& call = context_.threads.get_state(request).call;
  if (current.ok() ? *current != call.watch : !has_error(current, ETIMEDOUT)) call.end_watched_call();
}

// Before Linux 5.7, the inspection of a thread in execve blocks.
bool CallWatcher::can_start_watch(const Request& request) const {
  const fuse_in_header& header = request.header;
  if (header.pid == 0 || (header.opcode != FUSE_READ && header.opcode != FUSE_WRITE)) return false;
  const CallState& call = context_.threads.get_state(request).call;
  return !call.watch && call.executed_node_id == 0;
}

Task<> CallWatcher::watch_stalled_call(const Request& request) {
  co_await context_.runtime.sleep_for(kWatchDelay);
  const std::optional<CallWatch> watch = (co_await inspect_call(request)).value_or(std::nullopt);
  if (!watch) co_return;
  context_.count_event("watched_call_count");
  context_.threads.get_state(request).call.watch = watch;
}

Task<Result<std::optional<CallWatch>>> CallWatcher::inspect_call(const Request& request) {
  return context_.callers.inspect_thread(request.header.uid, request.header.pid,
                                         context_.runtime.get_time() + SessionContext::kPathInspectionTimeout,
                                         &identify_sendfile_call);
}

}  // namespace gyrefs::fuse
