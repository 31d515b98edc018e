#include "manager/snapshot_manager.h"

#include "fs/client/metanode_client.h"
#include "fs/leader_command.h"
#include "fs/snapshot/snapshot_admin.h"
#include "fs/snapshot/version_registry.h"
#include "runtime/combinators.h"

namespace gyrefs::manager {
namespace {

using cluster::Snapshot;
using cluster::SnapshotState;
using Round = proto::SnapshotRoundRequest;

// One for each attempt. The later ones serve a cluster whose commits are slow.
constexpr auto kGateTimeouts = std::to_array<Duration>({700ms, 700ms, 700ms, 2s, 5s});
// Lets the calls that a failed attempt has delayed finish.
constexpr Duration kAttemptInterval = 1s;
// Bounds the waits of all attempts with open gates, so that a creation ends within operation_timeout.
constexpr Duration kCreationTimeout = 30s;
// The length of SnapshotList::deleted_request_ids.
constexpr size_t kMaxDeletedRequestCount = 64;

bool is_unfinished(const Snapshot& snapshot) { return snapshot.state == SnapshotState::kCreating; }

void mark_as_deleting(Snapshot& snapshot, Epoch epoch, cluster::SnapshotList& snapshots) {
  snapshot.state = SnapshotState::kDeleting;
  snapshots.epoch = epoch;
}

}  // namespace

SnapshotManager::SnapshotManager(const fs::NodeContext& context, rpc::RpcServer& server,
                                 fs::InodeCache& inodes, cluster::ClusterManager& manager)
    : context_(context),
      inodes_(inodes),
      manager_(manager),
      gauges_(context.metrics.register_gauges([this](GaugeList& gauges) {
        if (!context_.membership.has_lease()) return;
        for (size_t state = 0; state < cluster::kSnapshotStateNames.size(); ++state) {
          const auto count = std::ranges::count(get_view().snapshots.entries,
                                                static_cast<SnapshotState>(state), &Snapshot::state);
          gauges.add("snapshots", static_cast<uint64_t>(count),
                     {{"state", cluster::kSnapshotStateNames[state]}});
        }
      })),
      tasks_(context.tasks),
      service_(context, server) {
  for (const char* counter : {"snapshot_creation_count", "failed_snapshot_attempt_count"})
    context.metrics.get_counter(counter);
  tasks_.spawn(run_deletions());
  service_.add_method(this, &SnapshotManager::handle_creation);
  service_.add_method(this, &SnapshotManager::handle_deletion);
  service_.add_method(this, &SnapshotManager::handle_epoch_query);
}

Task<Result<proto::SnapshotCommandReply>> SnapshotManager::handle_creation(
    const proto::CreateSnapshotRequest& request, rpc::CallContext& call) {
  CO_RETURN_IF_ERROR(co_await create_snapshot(call.caller, request));
  co_await synchronize_views();
  co_return proto::SnapshotCommandReply();
}

Task<Result<proto::SnapshotCommandReply>> SnapshotManager::handle_deletion(
    const proto::DeleteSnapshotRequest& request, rpc::CallContext& call) {
  const auto delete_snapshot = [id = request.id(), now = context_.runtime.get_wall_time()](
                                   const cluster::ClusterView& view, cluster::SnapshotList& snapshots) {
    const auto snapshot = std::ranges::find(snapshots.entries, id, &Snapshot::id);
    if (snapshot == snapshots.entries.end() || !snapshot->is_preserved()) return;
    const WallTime time = std::max(now, snapshots.get_change_time(snapshot->directory) + 1);
    mark_as_deleting(*snapshot, view.epoch, snapshots);
    for (Snapshot& entry : snapshots.entries) {
      if (entry.directory == snapshot->directory && entry.is_preserved()) entry.sibling_deletion_time = time;
    }
    std::vector<uint64_t>& request_ids = snapshots.deleted_request_ids;
    if (GYREFS_GUARD(deleted_snapshot_request)) request_ids.push_back(snapshot->request_id);
    if (request_ids.size() > kMaxDeletedRequestCount) request_ids.erase(request_ids.begin());
  };
  if (get_view().snapshots.find_preserved(request.id()) != nullptr)
    CO_RETURN_IF_ERROR(co_await commit_command(call.caller, request.lease_id(), delete_snapshot));
  co_await synchronize_views();
  co_return proto::SnapshotCommandReply();
}

Task<Result<proto::GetSnapshotEpochReply>> SnapshotManager::handle_epoch_query(
    const proto::GetSnapshotEpochRequest&, rpc::CallContext&) {
  co_await command_mutex_.acquire();
  proto::GetSnapshotEpochReply reply;
  reply.set_epoch(get_view().epoch);
  co_return reply;
}

Task<Status> SnapshotManager::create_snapshot(Incarnation sender,
                                              const proto::CreateSnapshotRequest& request) {
  const Mutex::Permit lock = co_await creation_mutex_.acquire();
  co_await discard_unfinished_snapshots();
  if (get_view().snapshots.has_applied_creation(request.request_id())) co_return Status();
  size_t preserved_count = 0;
  for (const Snapshot& snapshot : get_view().snapshots.entries) {
    if (!snapshot.is_preserved()) continue;
    if (snapshot.directory == request.directory() && snapshot.name == request.name())
      co_return make_error(EEXIST);
    ++preserved_count;
  }
  if (preserved_count >= kMaxSnapshotCount) co_return make_error(EMLINK, "the limit of snapshots is reached");
  const TimePoint deadline = context_.runtime.get_time() + kCreationTimeout;
  for (size_t index = 0; index < kGateTimeouts.size() && context_.runtime.get_time() < deadline;) {
    const Result<Participants> participants = co_await flush_members(deadline);
    Status status = participants.status();
    // No gate closes for a command that has failed.
    if (status.ok()) status = co_await fs::admit_leader_command(context_, sender, request.lease_id());
    if (status.ok()) status = co_await run_attempt(sender, request, *participants, kGateTimeouts[index++]);
    co_await discard_unfinished_snapshots();
    if (status.ok()) context_.count_event("snapshot_creation_count");
    if (!has_error(status, EAGAIN)) co_return status;
    context_.count_event("failed_snapshot_attempt_count");
    context_.logger.warn("an attempt to create a snapshot has failed: {}", std::string(status.message()));
    co_await context_.runtime.sleep_for(kAttemptInterval);
  }
  co_return make_error(EBUSY, "no attempt to create the snapshot has succeeded");
}

Task<Result<SnapshotManager::Participants>> SnapshotManager::flush_members(TimePoint deadline) {
  CO_ASSIGN_OR_RETURN(const Members members, co_await wait_for_recoveries(deadline));
  const Participants participants{members, get_view().next_incarnation};
  Round round;
  round.set_action(Round::FLUSH);
  CO_RETURN_IF_ERROR(co_await run_round(members, round, deadline));
  co_return participants;
}

Task<Status> SnapshotManager::run_attempt(Incarnation sender, const proto::CreateSnapshotRequest& request,
                                          const Participants& participants, Duration gate_timeout) {
  const Members& members = participants.members;
  const Incarnation next_incarnation = participants.next_incarnation;
  Round round;
  round.set_attempt(co_await manager_.allocate_epoch(context_.membership.get_incarnation()));
  round.set_gate_timeout(gate_timeout.count());
  const Result<cluster::SnapshotId> id = co_await add_snapshot(request, members, round);
  round.set_action(Round::OPEN);
  const Status open_status = co_await run_round(members, round, context_.runtime.get_time() + gate_timeout);
  if (!id.ok()) co_return id.status();
  if (!open_status.ok()) co_return open_status;
  CO_RETURN_IF_ERROR(co_await verify_no_hiding_entry(request.directory()));
  if (request.directory() != kRootInode && GYREFS_GUARD(snapshot_project_check))
    CO_RETURN_IF_ERROR(co_await verify_directory(*id, request.directory()));
  CO_RETURN_IF_ERROR(co_await commit_command(
      sender, request.lease_id(),
      [id = *id, next_incarnation](const cluster::ClusterView& view, cluster::SnapshotList& snapshots) {
        // A member that has joined since had no closed gate.
        if (view.next_incarnation != next_incarnation && GYREFS_GUARD(snapshot_join)) return;
        for (Snapshot& snapshot : snapshots.entries) {
          if (snapshot.id == id && is_unfinished(snapshot)) snapshot.state = SnapshotState::kReady;
        }
      }));
  const bool is_incomplete = std::ranges::any_of(get_view().snapshots.entries, is_unfinished);
  co_return is_incomplete ? make_error(EAGAIN, "a member has joined") : Status();
}

Task<Result<cluster::SnapshotId>> SnapshotManager::add_snapshot(const proto::CreateSnapshotRequest& request,
                                                                const Members& members, Round round) {
  const TimePoint deadline = context_.runtime.get_time() + Duration(round.gate_timeout());
  round.set_action(Round::CLOSE);
  CO_RETURN_IF_ERROR(co_await run_round(members, round, deadline));
  const auto snapshot = std::make_shared<Snapshot>(Snapshot{.name = request.name(),
                                                            .directory = request.directory(),
                                                            .creation_time = context_.runtime.get_wall_time(),
                                                            .request_id = request.request_id()});
  co_await commit_change([snapshot](const cluster::ClusterView& view, cluster::SnapshotList& snapshots) {
    if (snapshots.find_preserved(snapshot->id) != nullptr) return;
    snapshots.epoch = snapshot->id = view.epoch;
    snapshots.entries.push_back(*snapshot);
  });
  round.set_action(Round::SYNCHRONIZE);
  round.set_epoch(snapshot->id);
  if (GYREFS_GUARD(snapshot_advance)) CO_RETURN_IF_ERROR(co_await run_round(members, round, deadline));
  co_return snapshot->id;
}

// An entry may have been added since the check of the requesting node. No member that has the view with the
// snapshot adds one.
Task<Status> SnapshotManager::verify_no_hiding_entry(InodeId directory) {
  const fs::InodeReference inode = inodes_.get(directory);
  proto::ReadEntriesRequest request;
  request.set_begin(fs::make_key(fs::KeyPrefix::kName, std::string(fs::kSnapshotDirectoryName)));
  request.set_end(request.begin() + '\0');
  request.set_max_count(1);
  const auto reply = co_await fs::call_metanode<proto::ReadEntriesReply>(context_, *inode, request);
  co_return reply.ok() && !reply->values().empty()
      ? make_error(ENOTEMPTY, "a stored entry would hide the snapshot")
      : Status();
}

// A scan may have begun to remove the project since the check of the requesting node.
Task<Status> SnapshotManager::verify_directory(cluster::SnapshotId id, InodeId directory) {
  const fs::InodeReference inode = inodes_.get(directory);
  proto::ReadSnapshotRequest request;
  request.set_snapshot(id);
  const auto reply = co_await fs::call_metanode<proto::ReadSnapshotReply>(context_, *inode, request);
  // A concurrent deletion takes effect after the creation, as for the root directory.
  if (get_view().snapshots.find_preserved(id) == nullptr) co_return Status();
  co_return fs::check_snapshot_root(directory, reply.ok() ? reply->record() : proto::Inode());
}

Task<Result<SnapshotManager::Members>> SnapshotManager::wait_for_recoveries(TimePoint deadline) {
  do {
    Members members;
    bool has_pending_recovery = false;
    for (const auto& [incarnation, member] : get_view().members) {
      if (context_.is_active(incarnation)) members.push_back(incarnation);
      has_pending_recovery |= !context_.is_active(incarnation) && !context_.is_recovered(incarnation);
    }
    if (!has_pending_recovery || !GYREFS_GUARD(snapshot_recovery_wait)) co_return members;
  } while (co_await context_.membership.get_view_condition().wait_until(deadline));
  co_return make_error(EAGAIN, "a member awaits its recovery");
}

Task<Status> SnapshotManager::run_round(const Members& members, Round request, TimePoint deadline) {
  Status status;
  const auto call_member = [&](Incarnation member) -> Task<> {
    const auto reply = co_await run_with_timeout(
        context_.runtime, std::max(deadline - context_.runtime.get_time(), Duration()),
        context_.membership.call_member<proto::SnapshotRoundReply>(member, request));
    if (reply && reply->ok()) co_return;
    status.Update(make_error(
        EAGAIN, fmt::format("{}: {}", get_view().describe_member(member),
                            reply ? std::string(reply->status().message()) : "no answer in time")));
  };
  TaskGroup calls(context_.runtime);
  for (const Incarnation member : members) calls.spawn(call_member(member));
  co_await calls.join();
  co_return status;
}

Task<> SnapshotManager::synchronize_views() {
  Round request;
  request.set_epoch(get_view().epoch);
  const auto synchronize_member = [&](Incarnation member) -> Task<> {
    for (Backoff backoff(context_.runtime, kPeerRetry); context_.is_active(member);
         co_await backoff.wait_for_retry()) {
      if ((co_await context_.membership.call_member<proto::SnapshotRoundReply>(member, request)).ok())
        co_return;
    }
    while (get_view().get_state(member) < cluster::MemberState::kFenced)
      co_await context_.membership.get_view_condition().wait();
  };
  TaskGroup calls(context_.runtime);
  for (const auto& [incarnation, member] : get_view().members) calls.spawn(synchronize_member(incarnation));
  co_await calls.join();
}

Task<> SnapshotManager::discard_unfinished_snapshots() {
  if (std::ranges::none_of(get_view().snapshots.entries, is_unfinished)) co_return;
  co_await commit_change([](const cluster::ClusterView& view, cluster::SnapshotList& snapshots) {
    for (Snapshot& snapshot : snapshots.entries) {
      if (is_unfinished(snapshot)) mark_as_deleting(snapshot, view.epoch, snapshots);
    }
  });
}

Task<> SnapshotManager::run_deletions() {
  {
    // An earlier leader may have left one.
    const Mutex::Permit lock = co_await creation_mutex_.acquire();
    co_await discard_unfinished_snapshots();
  }
  while (true) {
    while (std::ranges::all_of(get_view().snapshots.entries, &Snapshot::is_preserved))
      co_await context_.membership.get_view_condition().wait();
    const cluster::SnapshotList purged = get_view().snapshots;
    if (GYREFS_GUARD(snapshot_deletion_barrier)) co_await synchronize_views();
    const Status status = co_await fs::purge_registered_inodes(context_, inodes_, purged);
    // The next deletion, or a repair, purges what remains.
    if (!status.ok()) context_.logger.error("cannot purge a deleted snapshot: {}", status.ToString());
    co_await commit_change([purged](const cluster::ClusterView&, cluster::SnapshotList& snapshots) {
      std::erase_if(snapshots.entries, [&](const Snapshot& snapshot) {
        return !snapshot.is_preserved() && std::ranges::count(purged.entries, snapshot) > 0;
      });
    });
  }
}

Task<Status> SnapshotManager::commit_command(Incarnation sender, uint64_t lease_id,
                                             cluster::ClusterManager::SnapshotChange change) {
  const Mutex::Permit lock = co_await command_mutex_.acquire();
  CO_RETURN_IF_ERROR(co_await fs::admit_leader_command(context_, sender, lease_id));
  co_await commit_change(std::move(change));
  co_return Status();
}

Task<> SnapshotManager::commit_change(cluster::ClusterManager::SnapshotChange change) {
  cluster::Membership& membership = context_.membership;
  const Epoch epoch = co_await manager_.change_snapshots(membership.get_incarnation(), std::move(change));
  co_await membership.wait_for_epoch(epoch);
}

}  // namespace gyrefs::manager
