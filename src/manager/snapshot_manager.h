#pragma once

#include "cluster/cluster_manager.h"
#include "fs/client/inode_cache.h"
#include "proto/snapshot.pb.h"

namespace gyrefs::manager {

// The leader's service that creates and deletes snapshots. See docs/internals/snapshots.md.
class SnapshotManager {
 public:
  static constexpr size_t kMaxSnapshotCount = 256;

  SnapshotManager(const fs::NodeContext& context, rpc::RpcServer& server, fs::InodeCache& inodes,
                  cluster::ClusterManager& manager);

 private:
  using Members = std::vector<Incarnation>;

  // The active members of one view, in which every other member is recovered.
  struct Participants {
    Members members;
    Incarnation next_incarnation = kNoIncarnation;
  };

  Task<Result<proto::SnapshotCommandReply>> handle_creation(const proto::CreateSnapshotRequest& request,
                                                            rpc::CallContext& call);
  Task<Result<proto::SnapshotCommandReply>> handle_deletion(const proto::DeleteSnapshotRequest& request,
                                                            rpc::CallContext& call);
  Task<Result<proto::GetSnapshotEpochReply>> handle_epoch_query(const proto::GetSnapshotEpochRequest& request,
                                                                rpc::CallContext& call);

  Task<Status> create_snapshot(Incarnation sender, const proto::CreateSnapshotRequest& request);
  // Precedes an attempt, so that no gate closes unless every member answers, and little remains to be flushed
  // behind it.
  Task<Result<Participants>> flush_members(TimePoint deadline);
  // Fails with EAGAIN if another attempt may succeed. It may leave a snapshot in the state kCreating.
  Task<Status> run_attempt(Incarnation sender, const proto::CreateSnapshotRequest& request,
                           const Participants& participants, Duration gate_timeout);
  // The rounds from the closure of the gates up to their opening.
  Task<Result<cluster::SnapshotId>> add_snapshot(const proto::CreateSnapshotRequest& request,
                                                 const Members& members, proto::SnapshotRoundRequest round);
  Task<Status> verify_no_hiding_entry(InodeId directory);
  Task<Status> verify_directory(cluster::SnapshotId id, InodeId directory);
  // Returns the active members, once every other one is recovered.
  Task<Result<Members>> wait_for_recoveries(TimePoint deadline);
  // Fails with EAGAIN unless each of `members` succeeds before `deadline`.
  Task<Status> run_round(const Members& members, proto::SnapshotRoundRequest request, TimePoint deadline);
  // Returns once every member has this member's view, or is fenced.
  Task<> synchronize_views();

  Task<> discard_unfinished_snapshots();
  Task<> run_deletions();
  // Calls commit_change unless admit_leader_command fails.
  Task<Status> commit_command(Incarnation sender, uint64_t lease_id,
                              cluster::ClusterManager::SnapshotChange change);
  // Returns once this member's view has the change.
  Task<> commit_change(cluster::ClusterManager::SnapshotChange change);
  const cluster::ClusterView& get_view() const { return context_.membership.get_view(); }

  fs::NodeContext context_;
  fs::InodeCache& inodes_;
  cluster::ClusterManager& manager_;
  // Held during a creation.
  Mutex creation_mutex_;
  // Held from the admission of a command until its commit.
  Mutex command_mutex_;
  GaugeRegistration gauges_;
  TaskGroup tasks_;
  rpc::RpcService service_;
};

}  // namespace gyrefs::manager
