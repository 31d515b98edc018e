#include "fs/client/stall_reporter.h"

#include <algorithm>

#include "fs/client/holder_calls.h"

namespace gyrefs::fs {
namespace {

// Up to this many other holders, a coordinator would save few messages.
constexpr size_t kMaxUncoordinatedHolderCount = 4;

// Adds `node` to `responsive_nodes` once it answers.
Task<> probe_node(const NodeContext& context, Incarnation node, std::set<Incarnation>& responsive_nodes) {
  const auto reply = co_await call_optional_member<proto::ReadClockReply>(
      context, node, proto::ReadClockRequest(), Duration::max());
  if (reply.ok()) responsive_nodes.insert(node);
}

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

// If a coordinator has not finished after a delay, a further one is called. One that answers a probe probably
// waits for a silent holder, so the delay doubles. Otherwise the index doubles, because neighbors fail
// together.
Task<> StallReporter::send_report(InodeId inode, std::set<Incarnation>) {
  std::set<Incarnation> holders =
      co_await context_.holders.list_other_holders({inode, token::TokenKind::kOpen});
  if (holders.size() <= std::min<size_t>(kMaxUncoordinatedHolderCount, context_.config.append_group_size) ||
      !GYREFS_GUARD(stall_report_coordinator))
    co_return co_await send_notices(inode, std::move(holders));

  const Incarnation self = context_.membership.get_incarnation();
  std::vector<Incarnation> coordinators;
  for (const Incarnation holder : holders) {
    if (holder < self && context_.is_active(holder)) coordinators.push_back(holder);
  }
  coordinators.push_back(self);
  Event finished;
  Condition call_ended;
  std::set<Incarnation> responsive_nodes;
  TaskGroup calls(context_.runtime);
  Duration delay = std::min(kRelayTimeout, context_.config.operation_timeout / 16);
  for (size_t index = 0; !finished.is_set();) {
    const Incarnation coordinator = coordinators[std::min(index, coordinators.size() - 1)];
    calls.spawn(call_coordinator(inode, coordinator, finished, call_ended));
    if (coordinator == self || !GYREFS_GUARD(stall_report_failover)) break;
    calls.spawn(probe_node(context_, coordinator, responsive_nodes));
    co_await call_ended.wait_until(context_.runtime.get_time() + delay);
    if (responsive_nodes.contains(coordinator) || !GYREFS_GUARD(silent_coordinator)) {
      delay = std::min(2 * delay, context_.config.operation_timeout);
      ++index;
    } else {
      index = 2 * index + 1;
    }
    if (!finished.is_set()) context_.count_event("probe_stall_report_failover");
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
