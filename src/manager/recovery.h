#pragma once

#include <set>

#include "cluster/cluster_manager.h"
#include "fs/node_instance.h"
#include "fs/write_replay.h"
#include "manager/log_prefetcher.h"
#include "manager/quota/quota_manager.h"
#include "proto/manager.pb.h"

namespace gyrefs::manager {

// Takes fenced members through the remaining steps of recovery, on the leader. Each step is recorded in the
// cluster record, and a successor repeats the step that was in progress (I12).
class Recovery {
 public:
  // Every earlier leader is fenced.
  Recovery(fs::NodeInstance& node, rpc::RpcServer& server, cluster::ClusterManager& manager,
           QuotaManager& quotas, LogPrefetcher& prefetcher);

 private:
  using Members = std::vector<Incarnation>;

  Task<> dispatch_members();
  Task<> replay_metadata(Members members);
  Task<> replay_writes(Members members);
  Task<> evict_inodes_periodically();
  Task<> retire_logs(Members members);
  Task<Status> replay_member_metadata(Incarnation member, Epoch epoch);
  Task<Status> replay_member_writes(Incarnation member, Epoch epoch);
  Task<> adopt_cleanups(Incarnation member, Epoch epoch);
  Task<> handle_space_wait(Incarnation member, Epoch epoch, fs::ReplayProgress& progress);
  Task<Result<proto::ListUnreplayedInodesReply>> list_unreplayed_inodes(
      const proto::ListUnreplayedInodesRequest&, rpc::CallContext&);
  // Another replay would not read more of a damaged log, so this records the loss and returns success.
  Task<Status> accept_lost_log(Incarnation member, Status replay_status);
  // Runs `step` for each member, and then advances the member to `state`. A step fails only if its epoch is
  // superseded, and is then repeated with a new one.
  Task<> run_step(Members members, Task<Status> (Recovery::*step)(Incarnation, Epoch),
                  cluster::MemberState state, std::string_view description);

  fs::NodeInstance& node_;
  const fs::NodeContext& context_;
  cluster::ClusterManager& manager_;
  QuotaManager& quotas_;
  LogPrefetcher& prefetcher_;
  Incarnation self_;
  // The state from which each member's latest step started.
  std::map<Incarnation, cluster::MemberState> dispatched_states_;
  // The first epoch in which this leader saw each member fenced.
  std::map<Incarnation, Epoch> fence_epochs_;
  // From the metadata replays of this leader, until the end of the write replay.
  std::map<Incarnation, std::set<ObjectId>> cleanup_sets_;
  std::map<Incarnation, fs::ReplayProgress> write_replays_;
  Semaphore replay_step_bytes_;
  TaskGroup tasks_;
  rpc::RpcService service_;
};

}  // namespace gyrefs::manager
