#include "space/server/reclamation_service.h"

#include "base/guard.h"
#include "runtime/combinators.h"
#include "space/space_client.h"

namespace gyrefs::space {
namespace {

constexpr Duration kMoverPollInterval = 100ms;
constexpr Duration kReclaimRetryDelay = 500ms;

}  // namespace

ReclamationService::ReclamationService(const Environment& environment, cluster::Membership& membership,
                                       rpc::RpcServer& server, const DiskTopology& topology,
                                       RegionTable& table, const SpaceLedger& ledger,
                                       const UsageService& usage, const ReservationService& reservations,
                                       const ReleaseService& releases, DataMover& mover)
    : environment_(environment),
      membership_(membership),
      topology_(topology),
      table_(table),
      ledger_(ledger),
      usage_(usage),
      reservations_(reservations),
      releases_(releases),
      mover_(mover),
      reclamation_(environment, [this] { return reclaim_from_members(); }),
      service_(environment, server) {
  service_.add_method(this, &ReclamationService::handle_reclaim);
}

Task<Result<proto::SpaceReclaimReply>> ReclamationService::handle_reclaim(
    const proto::SpaceReclaimRequest& request, rpc::CallContext& context) {
  proto::SpaceReclaimReply reply;
  co_await ledger_.wait_until_complete();
  // Asking all members is expensive. It is unnecessary if they have no unwritten rows that would suffice.
  const bool was_admissible = is_admissible(request);
  if (mover_.is_recovering_space() && (was_admissible || !is_within_free_bytes(request)) &&
      co_await wait_for_mover(request)) {
    reply.set_is_recovering(true);
    co_return reply;
  }
  // The reservation was refused for a missing disk or for sectors that moves hold, and may be refused again.
  const bool lacks_disks = get_usable_disks(request) != ledger_.get_counted_disks();
  if (was_admissible)
    co_await environment_.runtime.sleep_for(lacks_disks ? kReclaimRetryDelay : kMoverPollInterval);
  const uint64_t earlier_free_count = releases_.get_free_count();
  const uint64_t earlier_replacement_count = reservations_.get_replacement_count();
  bool is_incomplete = false;
  // The flushes of the first round give the metanodes extents to free in the second.
  for (int round = 0; round < 2; ++round) {
    CO_RETURN_IF_ERROR(co_await reclamation_.submit());
    if (is_admissible(request)) co_return reply;
    is_incomplete |= is_reclamation_incomplete_;
  }
  reply.set_is_recovering(co_await wait_for_mover(request));
  if (reply.is_recovering() || is_admissible(request)) co_return reply;
  // A disk may soon be back, and the data mover uses one that has failed repeatedly only after a delay.
  // A disk that the caller has not reached for long_disk_outage is not awaited, like one that stays down.
  const DiskMask counted_disks = ledger_.get_counted_disks();
  const bool has_recent_outage =
      lacks_disks && topology_.get_usable_disks({request.recently_failed_disks().begin(),
                                                 request.recently_failed_disks().end()}) != counted_disks;
  const bool awaits_disks = ((GYREFS_GUARD(lasting_disk_outage) ? has_recent_outage : lacks_disks) ||
                             mover_.get_target_disks() != counted_disks) &&
                            may_become_admissible(request);
  // A late member or a recovery may free space. Recovery runs on the leader, whose own writes do not wait.
  const bool awaits_members =
      context.caller != membership_.get_incarnation() && (is_incomplete || has_unrecovered_member());
  // Other writers have taken the freed space, but if they overwrite, a further round frees as much again.
  const bool has_recent_frees =
      !request.creates_preallocation() && releases_.get_free_count() != earlier_free_count;
  // A member may have answered before it got a preallocation for which it will free as much.
  const bool has_recent_replacements = reservations_.get_replacement_count() != earlier_replacement_count;
  // The free bytes include a disk that only the caller lacks, and the data mover has found nothing to move.
  const bool has_lasting_outage = lacks_disks && !has_recent_outage && GYREFS_GUARD(unreachable_free_space);
  reply.set_is_full(!awaits_disks && !awaits_members && !has_recent_frees && !has_recent_replacements &&
                    (has_lasting_outage || !is_within_free_bytes(request)));
  if (!reply.is_full()) {
    environment_.count_event("probe_space_enospc_deferred");
    co_await environment_.runtime.sleep_for(kReclaimRetryDelay);
  }
  CO_RETURN_IF_ERROR(co_await table_.commit());
  co_return reply;
}

Task<bool> ReclamationService::wait_for_mover(const proto::SpaceReclaimRequest& request) {
  if (!may_become_admissible(request) || !co_await mover_.start_recovery()) co_return false;
  environment_.count_event("space_recovery_wait_count");
  co_await environment_.runtime.sleep_for(kMoverPollInterval);
  co_return true;
}

bool ReclamationService::is_admissible(const proto::SpaceReclaimRequest& request) const {
  const SpaceClaim claim{.is_preallocated = request.uses_preallocation()};
  return ledger_.admit_reservation(get_usable_disks(request), claim).free_bytes >= request.required_bytes();
}

bool ReclamationService::may_become_admissible(const proto::SpaceReclaimRequest& request) const {
  return request.uses_preallocation() ||
         clamp_balance(ledger_.compute_final_balance()) >= request.required_bytes();
}

bool ReclamationService::is_within_free_bytes(const proto::SpaceReclaimRequest& request) const {
  return usage_.compute_usage(request.uses_preallocation()).free_bytes() >= request.required_bytes();
}

DiskMask ReclamationService::get_usable_disks(const proto::SpaceReclaimRequest& request) const {
  return topology_.get_usable_disks({request.failed_disks().begin(), request.failed_disks().end()});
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
