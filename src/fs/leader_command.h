#pragma once

#include "fs/node_context.h"
#include "runtime/backoff.h"

// The commands that change a snapshot or a quota limit. The leader commits one only after its sender has
// confirmed that the call has not failed (I14). See docs/internals/timeouts.md.
namespace gyrefs::fs {

// Sends `request` to the leader, and repeats it through failovers until the deadline of the call.
template <typename Reply, typename Request>
Task<Status> send_leader_command(const NodeContext& context, Request request) {
  const RequestLeases::Request leased_request(context.request_leases, co_await GetCallDeadline());
  request.set_lease_id(leased_request.get_id());
  for (Backoff backoff(context.runtime, kPeerRetry);; co_await backoff.wait_for_retry()) {
    CO_RETURN_IF_ERROR(co_await context.check_deadline());
    const Result<Reply> reply =
        co_await context.membership.call_member<Reply>(context.membership.get_view().leader, request);
    if (has_error(reply, ClusterError::kRequestExpired)) co_return make_error(EIO, "the command timed out");
    if (!has_error(reply, ClusterError::kUnreachable)) co_return reply.status();
  }
}

// For the leader, whose queries wait from before this call until the commit of the command. Fails with
// kRequestExpired if the call of `sender` has failed, and with kUnreachable if `sender` does not answer.
inline Task<Status> admit_leader_command(const NodeContext& context, Incarnation sender, uint64_t lease_id) {
  if (!GYREFS_GUARD(command_admission)) co_return Status();
  proto::RequestLease lease;
  lease.set_request_id(lease_id);
  co_return (co_await context.request_leases.check_lease(sender, lease)).status();
}

}  // namespace gyrefs::fs
