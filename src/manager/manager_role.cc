#include "manager/manager_role.h"

#include <absl/cleanup/cleanup.h>

#include "fs/node.h"
#include "manager/recovery.h"
#include "manager/replay_poller.h"
#include "manager/snapshot_manager.h"
#include "proto/manager.pb.h"
#include "space/server/space_manager.h"
#include "token/token_server.h"

namespace gyrefs::manager {
namespace {

// Waits until every manager that is not active, as each earlier leader is, has reached `state`.
Task<> wait_for_predecessors(cluster::Membership& membership, cluster::MemberState state) {
  const auto is_pending = [&](const auto& entry) {
    const cluster::Member& member = entry.second;
    return member.role == cluster::MemberRole::kManager && member.state != cluster::MemberState::kActive &&
           member.state < state;
  };
  while (std::ranges::any_of(membership.get_view().members, is_pending)) {
    co_await membership.get_view_condition().wait();
  }
}

void collect_member_gauges(const cluster::ClusterView& view, GaugeList& gauges) {
  std::array<std::array<uint64_t, cluster::kMemberStateNames.size()>, cluster::kMemberRoleNames.size()>
      counts{};
  for (const auto& [incarnation, member] : view.members) {
    ++counts.at(static_cast<size_t>(member.role)).at(static_cast<size_t>(member.state));
  }
  gauges.add("lapsed_members",
             static_cast<uint64_t>(std::ranges::count_if(
                 view.members, [](const auto& entry) { return entry.second.is_lapsed(); })));
  for (size_t role = 0; role < counts.size(); ++role) {
    for (size_t state = 0; state < counts[role].size(); ++state) {
      gauges.add(
          "members", counts[role][state],
          {{"member_role", cluster::kMemberRoleNames[role]}, {"state", cluster::kMemberStateNames[state]}});
    }
  }
}

// A standby has written no record: only a leader does, and only after its predecessors are fenced. A restored
// member has no join id, and may be a node.
Task<> stamp_standby_logs(fs::NodeInstance& leader) {
  const cluster::Membership& membership = leader.get_context().membership;
  std::vector<Incarnation> standbys;
  for (const auto& [incarnation, member] : membership.get_view().members) {
    if (member.role == cluster::MemberRole::kManager && member.state == cluster::MemberState::kActive &&
        member.join_id != 0 && incarnation != membership.get_incarnation())
      standbys.push_back(incarnation);
  }
  for (const Incarnation standby : standbys) co_await leader.stamp_logs(standby);
}

// Brings the stored metadata up to date for fsck.
struct Quiescer {
  Task<Result<proto::QuiesceReply>> quiesce(const proto::QuiesceRequest&, rpc::CallContext&) {
    co_await node.store_all_changes();
    co_await node.restore_logs_after_loss();
    co_await stamp_standby_logs(node);
    co_return proto::QuiesceReply();
  }

  fs::NodeInstance& node;
};

Task<> serve_incarnation(fs::NodeInstance& node, rpc::RpcServer& server, cluster::ClusterManager& manager) {
  const fs::NodeContext& context = node.get_context();
  cluster::Membership& membership = context.membership;
  token::TokenServer token_server(context, membership, server);
  TaskGroup replay_poller(context.tasks);
  replay_poller.spawn(poll_unreplayed_inodes(context, token_server));
  while (membership.get_view().leader != membership.get_incarnation())
    co_await membership.get_view_condition().wait();

  const GaugeRegistration registration = context.metrics.register_gauges([&](GaugeList& gauges) {
    if (!membership.has_lease()) return;
    gauges.add("leader", 1);
    collect_member_gauges(membership.get_view(), gauges);
    const cluster::DamageReport& damage = membership.get_view().damage;
    gauges.add("needs_repair", !damage.is_empty());
    gauges.add("damaged_objects", damage.damaged_objects.size());
    gauges.add("damaged_logs", damage.damaged_logs.size());
  });
  QuotaManager quotas(context, server, node.get_objects(), manager);
  LogPrefetcher prefetcher(context, manager);
  co_await wait_for_predecessors(membership, cluster::MemberState::kFenced);
  const Recovery recovery(node, server, manager, quotas, prefetcher);
  co_await wait_for_predecessors(membership, cluster::MemberState::kMetadataReplayed);
  quotas.start();
  const SnapshotManager snapshots(context, server, node.get_inodes(), manager);
  const Environment& environment = context;
  const auto space_manager =
      co_await space::SpaceManager::open(environment, membership, server, node.get_objects());
  if (!space_manager.ok()) {
    context.logger.critical("cannot load the region table: {}", space_manager.status().ToString());
    // The next leader salvages what has been damaged during this attempt.
    co_await context.runtime.sleep_for(context.config.lease_duration);
    co_return co_await membership.leave();
  }
  manager.set_unused_disk_predicate(
      std::bind_front(&space::SpaceManager::is_disk_unused, space_manager->get()));
  manager.set_rebuilt_disk_predicate(
      std::bind_front(&space::SpaceManager::is_disk_rebuilt, space_manager->get()));
  const absl::Cleanup reset_predicate = [&] {
    manager.set_unused_disk_predicate({});
    manager.set_rebuilt_disk_predicate({});
  };
  Quiescer quiescer{node};
  rpc::RpcService service(context, server);
  service.add_method(&quiescer, &Quiescer::quiesce);
  co_await context.runtime.sleep_until(TimePoint::max());
}

}  // namespace

Task<> run_manager(Environment environment, rpc::RpcServer& server, std::string name, Event& stop) {
  cluster::ClusterManager manager(environment, server, name);
  fs::Node node(environment, server, name, cluster::MemberRole::kManager,
                [&](fs::NodeInstance& instance) { return serve_incarnation(instance, server, manager); });
  co_await stop.wait();
  co_await node.shut_down();
}

}  // namespace gyrefs::manager
