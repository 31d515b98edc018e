#pragma once

#include <functional>

#include "cluster/group_plan.h"
#include "proto/block.pb.h"
#include "rpc/rpc_client.h"

namespace gyrefs::cluster {

// Splits placement groups and moves their replicas, during one term of the leader. Each step is a commit of
// the DiskTable, from which a successor continues. See docs/internals/placement-groups.md.
class GroupMover {
 public:
  // Commits `table` unless the view has a table of another epoch by then.
  using CommitTable = std::function<Task<bool>(DiskTable table)>;

  // `view` is the term's committed view.
  GroupMover(const Environment& environment, rpc::RpcClient& rpc, const ClusterView& view, CommitTable commit)
      : environment_(environment), rpc_(rpc), view_(view), commit_table_(std::move(commit)) {}

  Task<> run_moves();

 private:
  Task<Result<proto::ReplicaStatusReply>> fetch_status(DiskId disk, uint32_t group);
  // Switches, finishes or cancels the move of one group of `table`, if it is time for that.
  Task<> advance_move(DiskTable& table, uint32_t index);
  Task<> start_moves(DiskTable& table);
  Task<> start_move(DiskTable& table, MoveProposal proposal);
  // True once no lease of this leader can rest on votes from before the move of the cluster record's group.
  bool may_drop_voter(const DiskTable& table, uint32_t index);
  void log_move(const DiskTable& table, uint32_t index, std::string_view step) const;

  Environment environment_;
  rpc::RpcClient& rpc_;
  const ClusterView& view_;
  CommitTable commit_table_;
  // The switched move of the cluster record's group as (slot, term), and when this term first saw it.
  std::pair<uint32_t, uint32_t> voter_move_;
  TimePoint voter_move_time_;
};

}  // namespace gyrefs::cluster
