#include "space/space_client.h"

namespace gyrefs::space {

Task<Status> request_region_return(cluster::Membership& membership, Incarnation member,
                                   bool is_short_of_space) {
  constexpr Duration kReturnTimeout = 2s;
  const cluster::ClusterView& view = membership.get_view();
  const auto found = view.members.find(member);
  if (found == view.members.end() || found->second.state != cluster::MemberState::kActive) {
    co_return make_error(ClusterError::kUnreachable, "the member is not active");
  }
  proto::SpaceReturnRequest request;
  request.set_is_short_of_space(is_short_of_space);
  const auto reply = co_await membership.get_rpc_client().call<proto::SpaceEmptyReply>(
      {found->second.address, member}, request, {.timeout = kReturnTimeout});
  co_return reply.status();
}

Task<> request_region_closure(Runtime& runtime, cluster::Membership& membership,
                              std::set<Incarnation> owners) {
  std::vector<Task<Status>> calls;
  calls.reserve(owners.size());
  for (const Incarnation owner : owners) calls.push_back(request_region_return(membership, owner, false));
  co_await collect_all(runtime, std::move(calls));
}

}  // namespace gyrefs::space
