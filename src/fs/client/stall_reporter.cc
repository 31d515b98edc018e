#include "fs/client/stall_reporter.h"

#include <algorithm>

#include "fs/client/holder_calls.h"

namespace gyrefs::fs {
namespace {

// Up to this many other holders, a coordinator would save few messages.
constexpr size_t kMaxUncoordinatedHolderCount = 4;

}  // namespace

StallReporter::StallReporter(const NodeContext& context, rpc::RpcServer& server)
    : context_(context),
      local_batcher_(context, std::bind_front(&StallReporter::send_report, this)),
      coordinator_batcher_(context, std::bind_front(&StallReporter::notify_holders, this)),
      service_(context, server) {
  service_.add_method(this, &StallReporter::accept_report);
}

Task<> StallReporter::report_to_holders(InodeId inode) {
  return local_batcher_.submit_report(inode, context_.membership.get_incarnation());
}

// A coordinator that has not answered may be paused, or may wait for a silent holder. So the next one is
// called in addition, after a delay that doubles.
Task<> StallReporter::send_report(InodeId inode, std::set<Incarnation>) {
  std::set<Incarnation> holders =
      co_await context_.holders.list_other_holders({inode, token::TokenKind::kOpen});
  if (holders.size() <= std::min<size_t>(kMaxUncoordinatedHolderCount, context_.config.append_group_size) ||
      !GYREFS_GUARD(stall_report_coordinator))
    co_return co_await send_notices(inode, std::move(holders));

  const Incarnation self = context_.membership.get_incarnation();
  Event finished;
  Condition call_ended;
  TaskGroup calls(context_.runtime);
  Duration delay = std::min(kRelayTimeout, context_.config.operation_timeout / 16);
  holders.insert(self);
  for (const Incarnation coordinator : holders) {
    if (coordinator != self && !context_.is_active(coordinator)) continue;
    calls.spawn(call_coordinator(inode, coordinator, finished, call_ended));
    if (coordinator == self || !GYREFS_GUARD(stall_report_failover)) break;
    if (!co_await call_ended.wait_until(context_.runtime.get_time() + delay))
      delay = std::min(2 * delay, context_.config.operation_timeout);
    if (finished.is_set()) break;
    context_.count_event("probe_stall_report_failover");
  }
  co_await finished.wait();
}

Task<> StallReporter::call_coordinator(InodeId inode, Incarnation coordinator, Event& finished,
                                       Condition& call_ended) {
  if (coordinator == context_.membership.get_incarnation()) {
    co_await coordinator_batcher_.submit_report(inode, coordinator);
    finished.set();
  } else {
    proto::StallReportRequest request;
    request.set_inode(inode);
    if ((co_await call_optional_member<proto::StallReportReply>(context_, coordinator, request,
                                                                Duration::max()))
            .ok())
      finished.set();
  }
  call_ended.notify_all();
}

Task<Result<proto::StallReportReply>> StallReporter::accept_report(const proto::StallReportRequest& request,
                                                                   rpc::CallContext& call) {
  co_await coordinator_batcher_.submit_report(request.inode(), call.caller);
  co_return proto::StallReportReply();
}

Task<> StallReporter::notify_holders(InodeId inode, std::set<Incarnation> reporters) {
  std::set<Incarnation> holders =
      co_await context_.tokens.list_holders({inode, token::TokenKind::kOpen}, token::TokenMode::kRead);
  // A node handles its own report without a notice.
  if (reporters.size() == 1) holders.erase(*reporters.begin());
  co_await send_notices(inode, std::move(holders));
}

Task<> StallReporter::send_notices(InodeId inode, std::set<Incarnation> nodes) {
  context_.count_event("stall_broadcast_count");
  proto::SizeNotice notice;
  notice.set_inode(inode);
  notice.set_has_stalled_change(true);
  co_await context_.holders.call_nodes<proto::SizeNoticeReply>(std::move(nodes), notice);
}

}  // namespace gyrefs::fs
