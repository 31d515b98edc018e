#include "fsck/node_expeller.h"

#include <fmt/format.h>

#include "base/guard.h"
#include "base/timeouts.h"
#include "cluster/cluster_admin.h"
#include "cluster/damage_reporting.h"
#include "runtime/combinators.h"

namespace gyrefs::fsck {

Task<bool> NodeExpeller::is_election_blocked(const cluster::DiskSurvey& survey) {
  const auto is_failed_replica = [&](DiskId disk) {
    return survey.get_record_group().has_disk(disk) && survey.has_failed(disk);
  };
  if (survey.list_disks(is_failed_replica).size() > environment_.config.fault_tolerance) co_return true;
  // The restoration of a malformed record needs a majority of every placement group.
  const Duration base_period = LeaseTiming(environment_.config).base_period;
  const bool has_candidate = co_await cluster::is_manager_running(environment_, rpc_, base_period / 2);
  const TimePoint now = environment_.runtime.get_time();
  const TimePoint deadline = now + 2 * base_period;
  election_deadline_ = has_candidate ? std::min(election_deadline_, deadline) : TimePoint::max();
  co_return now >= election_deadline_;
}

Task<bool> NodeExpeller::expel_nodes(const cluster::DiskSurvey& survey, const RepairLog& log) {
  if (!GYREFS_GUARD(repair_expulsion)) co_return true;
  const Duration timeout = LeaseTiming(environment_.config).base_period / 2;
  const auto status = co_await cluster::fetch_membership_status(environment_, rpc_, timeout);
  if (!status.ok()) co_return co_await is_election_blocked(survey);
  election_deadline_ = TimePoint::max();
  std::vector<Task<Status>> expulsions;
  for (const auto& [incarnation, lease] : status->leases) {
    // The commit of this expulsion may need the damaged set.
    if (!lease.expulsion_reason.empty() && lease.remaining_time == Duration::zero()) continue;
    const cluster::Member* member = status->view.find_active_member(incarnation);
    if (member == nullptr || member->role != cluster::MemberRole::kNode ||
        member->name == cluster::kRepairMemberName)
      continue;
    if (logged_nodes_.insert(incarnation).second)
      log(fmt::format("Expelling node {}", status->view.describe_member(incarnation)));
    expulsions.push_back(cluster::expel_member(environment_, rpc_, incarnation, timeout));
  }
  const bool has_no_node = expulsions.empty();
  co_await collect_all(environment_.runtime, std::move(expulsions));
  co_return has_no_node;
}

}  // namespace gyrefs::fsck
