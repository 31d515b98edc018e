#include "space/server/reclamation_service.h"

#include "runtime/combinators.h"
#include "space/space_client.h"

namespace gyrefs::space {
namespace {

// With less than this fraction of the capacity free, ENOSPC does not wait for it to become available.
constexpr uint64_t kFullSpaceDivisor = 256;
constexpr Duration kReclaimRetryDelay = 500ms;

}  // namespace

ReclamationService::ReclamationService(const Environment& environment, cluster::Membership& membership,
                                       rpc::RpcServer& server, RegionTable& table,
                                       const RegionPlacement& placement, const UsageService& usage,
                                       const ReleaseService& releases)
    : environment_(environment),
      membership_(membership),
      table_(table),
      placement_(placement),
      usage_(usage),
      releases_(releases),
      reclamation_(environment, [this] { return reclaim_from_members(); }),
      service_(environment, server) {
  service_.add_method(this, &ReclamationService::handle_reclaim);
}

Task<Result<proto::SpaceReclaimReply>> ReclamationService::handle_reclaim(
    const proto::SpaceReclaimRequest& request, rpc::CallContext& context) {
  proto::SpaceReclaimReply reply;
  // The factor covers stripes that turn out narrower than count_available_bytes assumes.
  const uint64_t required_bytes = 2 * request.required_bytes();
  const DiskMask disks =
      placement_.get_usable_disks({request.failed_disks().begin(), request.failed_disks().end()});
  const uint64_t earlier_free_count = releases_.get_free_count();
  bool is_incomplete = false;
  // The flushes of the first round give the metanodes extents to free in the second.
  for (int round = 0; round < 2; ++round) {
    CO_RETURN_IF_ERROR(co_await reclamation_.submit());
    const uint64_t withheld_bytes = request.uses_preallocation() ? 0 : placement_.count_withheld_bytes();
    if (placement_.count_available_bytes(disks) >= required_bytes + withheld_bytes) co_return reply;
    is_incomplete |= is_reclamation_incomplete_;
  }
  // A late member or a recovery may free space. Recovery runs on the leader, whose own writes do not wait.
  const bool awaits_members =
      context.caller != membership_.get_incarnation() && (is_incomplete || has_unrecovered_member());
  // Other writers have taken the freed space, but if they overwrite, a further round frees as much again.
  const bool has_recent_frees = releases_.get_free_count() != earlier_free_count;
  reply.set_is_full(!awaits_members && !has_recent_frees &&
                    usage_.compute_usage(request.uses_preallocation()).free_bytes() <
                        required_bytes + placement_.count_total_bytes() / kFullSpaceDivisor);
  if (!reply.is_full()) {
    environment_.count_event("probe_space_enospc_deferred");
    co_await environment_.runtime.sleep_for(kReclaimRetryDelay);
  }
  CO_RETURN_IF_ERROR(co_await table_.commit());
  co_return reply;
}

Task<> ReclamationService::reclaim_from_members() {
  environment_.count_event("probe_space_reclamation");
  // A recovery that ends during the round leaves cleanup work that the round has not requested.
  const bool had_unrecovered_member = has_unrecovered_member();
  std::vector<Task<bool>> calls;
  for (const auto& [incarnation, member] : membership_.get_view().members) {
    if (member.state == cluster::MemberState::kActive)
      calls.push_back(reclaim_from_member(incarnation, member.role));
  }
  const std::vector<bool> results = co_await collect_all(environment_.runtime, std::move(calls));
  is_reclamation_incomplete_ = had_unrecovered_member || std::ranges::count(results, false) > 0;
}

Task<bool> ReclamationService::reclaim_from_member(Incarnation member, cluster::MemberRole role) {
  const Status status = co_await request_region_return(membership_, member, true);
  if (has_error(status, ETIMEDOUT)) co_return false;
  // A manager has an ExtentStore only while it needs one.
  if (!has_error(status, ClusterError::kUnreachable) || role != cluster::MemberRole::kNode) co_return true;
  membership_.report_unreachable(member);
  co_return false;
}

bool ReclamationService::has_unrecovered_member() const {
  return std::ranges::any_of(membership_.get_view().members, [](const auto& entry) {
    return entry.second.state != cluster::MemberState::kActive &&
           entry.second.state != cluster::MemberState::kRecovered;
  });
}

}  // namespace gyrefs::space
