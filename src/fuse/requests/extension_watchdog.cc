#include "fuse/requests/extension_watchdog.h"

#include "base/timeouts.h"

namespace gyrefs::fuse {

bool ExtensionWatchdog::may_change_size(const Request& request) {
  const uint32_t opcode = request.header.opcode;
  return opcode == FUSE_WRITE || opcode == FUSE_FALLOCATE || opcode == FUSE_COPY_FILE_RANGE ||
         (opcode == FUSE_SETATTR && (request.get_argument<fuse_setattr_in>().valid & FATTR_SIZE) != 0);
}

Task<Reply> ExtensionWatchdog::run_request(Request& request, std::function<Task<Reply>()> handle_request) {
  Runtime& runtime = context_.runtime;
  const InodeId inode =
      request.header.opcode == FUSE_COPY_FILE_RANGE
          ? context_.nodes.find_node(request.get_argument<fuse_copy_file_range_in>().nodeid_out)
                ->attributes.inode
          : request.inode;
  const TimePoint call_deadline = request.deadline;
  const Duration remaining_time = call_deadline - runtime.get_time();
  // The request fails before it can have an effect.
  if (remaining_time <= Duration::zero()) co_return co_await handle_request();

  // This report leaves the time for the lease of an unreachable watcher to end.
  TaskGroup early_report(runtime);
  early_report.spawn(report_change(inode, call_deadline - remaining_time / 2));
  request.deadline -= std::min(kStallReportDuration, remaining_time / 8);
  Reply reply = co_await handle_request();
  const bool has_timed_out = runtime.get_time() >= std::exchange(request.deadline, call_deadline);

  // The change may have begun to take effect after the early report. copy_file_range returns a short count.
  const bool is_cut_short = has_timed_out && request.header.opcode == FUSE_COPY_FILE_RANGE;
  if (!has_error(reply, EIO) && !is_cut_short) co_return reply;
  context_.tasks->spawn(report_change(inode, runtime.get_time()));
  if (has_timed_out) co_await runtime.sleep_until(call_deadline);
  co_return reply;
}

Task<> ExtensionWatchdog::report_change(InodeId inode, TimePoint start_time) {
  co_await context_.runtime.sleep_until(start_time);
  (co_await context_.node.call(TimePoint::max(), &fs::FileSystem::report_stalled_change, inode))
      .IgnoreError();
}

}  // namespace gyrefs::fuse
