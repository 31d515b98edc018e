#pragma once

#include <deque>

#include "block/client/versioned_client.h"
#include "cluster/cluster_view.h"
#include "proto/cluster.pb.h"

namespace gyrefs::cluster {

// Identifies one ClusterManager instance. Random.
using CandidateId = uint64_t;
constexpr CandidateId kNoCandidate = 0;

constexpr block::BlockKey kClusterRecordKey{block::KeySpace::kClusterRecord, 0, 0};

// Consecutive changes of the view, oldest first.
using ViewDeltas = std::deque<proto::ClusterViewDelta>;

struct RecordValue {
  // The process that has the cluster manager role. kNoCandidate in a fresh cluster and after a resignation.
  CandidateId owner = kNoCandidate;
  ClusterView view;
  // The Config::lease_duration of the last writer, or 0 if that is unknown.
  Duration lease_duration{};
  // The block is malformed, or its replica set has lost metadata since it was written.
  bool may_be_outdated = false;
  // That loss left no complete replica.
  bool has_total_loss = false;
  // With them, the next term need not send the whole view to a member that has missed the last commits.
  ViewDeltas recent_deltas{};
};

// The view is empty if `stored` is absent or malformed.
RecordValue decode_record(const block::VersionedValue& stored);

// A proposer of the single-register Paxos that holds the cluster record. One operation at a time.
class ClusterRecord {
 public:
  ClusterRecord(const Environment& environment, rpc::RpcClient& rpc);

  // Obtains a new ballot and returns the newest value, which counts as committed only after a write.
  // Fails with kSuperseded if another proposer keeps outbidding this one.
  Task<Result<RecordValue>> reserve();
  // Commits a value under the ballot of the last reserve. Success also proves that no other proposer had
  // completed a later reserve when the call began. After a failure the value is in doubt. The newest
  // of `deltas`, which lead to `view`, are stored with it.
  Task<Status> write(CandidateId owner, const ClusterView& view, const ViewDeltas& deltas);

 private:
  Runtime& runtime_;
  const Duration lease_duration_;
  block::VersionedClient client_;
  // The upper half of its epoch is the round, and the lower half is random so that ballots are distinct.
  block::Version version_;
  block::Version highest_ballot_;
  // Of the replica set, at the last reserve.
  uint32_t loss_count_ = 0;
};

}  // namespace gyrefs::cluster
