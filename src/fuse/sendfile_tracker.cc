#include "fuse/sendfile_tracker.h"

#include <sys/syscall.h>

#include "fuse/transfer_call.h"

namespace gyrefs::fuse {
namespace {

Result<std::optional<SendfileCall>> read_sendfile_call(const CallerThread& thread) {
  ASSIGN_OR_RETURN(const SystemCall call, thread.get_system_call());
  if (call.number != SYS_sendfile) return std::nullopt;
  ASSIGN_OR_RETURN(const uint64_t count, count_finished_calls(thread, Direction::kWrite));
  return SendfileCall{call, count};
}

}  // namespace

Task<> SendfileTracker::record_stalled_call(const Request& request) {
  co_await context_.runtime.sleep_for(CallTimer::kStallDuration / 2);
  const std::optional<SendfileCall> call = co_await identify_call(request);
  context_.threads.get_state(request).call.sendfile = call;
}

Task<> SendfileTracker::confirm_call(const Request& request) {
  // The check of security.capability precedes a WRITE.
  if (request.header.opcode == FUSE_GETXATTR) co_return;
  std::optional<SendfileCall> call;
  if (is_transfer(request)) call = co_await identify_call(request);
  std::optional<SendfileCall>& recorded = context_.threads.get_state(request).call.sendfile;
  if (recorded != call) recorded.reset();
}

Task<std::optional<SendfileCall>> SendfileTracker::identify_call(const Request& request) {
  const Request inspected{.header = request.header,
                          .deadline = context_.runtime.get_time() + CallTimer::kStallDuration / 2};
  co_return (co_await context_.callers.inspect_caller(inspected, read_sendfile_call)).value_or(std::nullopt);
}

}  // namespace gyrefs::fuse
