#pragma once

#include "base/timeouts.h"
#include "block/placement.h"
#include "cluster/cluster_record.h"
#include "proto/cluster.pb.h"

namespace gyrefs::cluster {

// The outcome of one request to every replica of the cluster record.
struct VoteTally {
  // A majority answered.
  bool has_quorum = false;
  // A majority has no other candidate's vote, as far as it remembers.
  bool has_majority = false;
  // That also holds for the replicas that cannot have forgotten a vote. After an acquisition, the lease of
  // every other candidate has then ended.
  bool is_certain = false;
  // The end of the lease that an acquisition gives.
  TimePoint lease_end;
  // When the tally can next improve.
  TimePoint retry_time;
};

// One candidate's requests to the VoteServices.
class VoteClient {
 public:
  VoteClient(const Environment& environment, rpc::RpcClient& rpc, CandidateId candidate);

  // Returns as soon as the outcome is known, and after half of the lease period at the latest.
  // Votes that support a term come from the addresses in its record, `disks`: the process at a replaced
  // address may still vote.
  Task<VoteTally> collect_votes(proto::LeaderVoteRequest::Action action, const DiskTable* disks = nullptr);

 private:
  struct Round;
  // Whether a disk is a replica before the move of the cluster record's group, and whether it is one after
  // it. Each majority is needed in both sets, so it overlaps those of a candidate that is one step behind or
  // ahead.
  using Voters = std::array<bool, 2>;

  Task<> ask_replica(rpc::Peer replica, Voters voters, const proto::LeaderVoteRequest& request, Round& round);

  Environment environment_;
  rpc::RpcClient& rpc_;
  const CandidateId candidate_;
  const LeaseTiming timing_;
  const block::Placement placement_;
  uint64_t sequence_ = 0;
};

}  // namespace gyrefs::cluster
