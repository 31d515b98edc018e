#pragma once

#include "base/timeouts.h"
#include "fs/node_context.h"

namespace gyrefs::fs {

// Makes a call that no operation depends on, such as one to or from a relay. Unlike Membership::call_member,
// it reports no unreachable peer.
template <typename Reply, typename Request>
Task<Result<Reply>> call_optional_member(const NodeContext& context, Incarnation target,
                                         const Request& request, Duration timeout = kRelayTimeout) {
  const cluster::Member* member = context.membership.get_view().find_active_member(target);
  // A call without an address fails at once.
  return context.membership.get_rpc_client().call<Reply>(
      {member != nullptr ? member->address : Address(), target}, request, {.timeout = timeout});
}

}  // namespace gyrefs::fs
