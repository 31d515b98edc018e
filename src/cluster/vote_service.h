#pragma once

#include "cluster/cluster_record.h"
#include "proto/cluster.pb.h"
#include "rpc/rpc_server.h"

namespace gyrefs::cluster {

// A block server's vote for the cluster manager's lease. It is held by at most one candidate at a time, and
// kept in memory only, so replies are marked as uncertain for one lease period after each start.
class VoteService {
 public:
  VoteService(const Environment& environment, rpc::RpcServer& server);

 private:
  Task<Result<proto::LeaderVoteReply>> handle_vote(const proto::LeaderVoteRequest& request,
                                                   rpc::CallContext&);

  Runtime& runtime_;
  const Config& config_;
  const DiskDirectory& disk_directory_;
  const Duration vote_duration_;
  const TimePoint uncertainty_end_;
  CandidateId holder_ = kNoCandidate;
  uint64_t holder_sequence_ = 0;
  TimePoint vote_end_ = TimePoint::min();
  rpc::RpcService service_;
};

}  // namespace gyrefs::cluster
