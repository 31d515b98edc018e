#pragma once

#include "cluster/disk_survey.h"
#include "fsck/fsck.h"

namespace gyrefs::fsck {

// Ends the incarnation of every node before a repair makes a loss final, because the caches and logs of a
// node may refer to the metadata that is lost.
class NodeExpeller {
 public:
  NodeExpeller(const Environment& environment, rpc::RpcClient& rpc) : environment_(environment), rpc_(rpc) {}

  // Requests the expulsion of each node but the repair's own. Returns true once no such node can use what the
  // repair makes available. The caller repeats the call until then.
  Task<bool> expel_nodes(const cluster::DiskSurvey& survey, const RepairLog& log);

 private:
  // Called while no leader answers. Returns true if the election needs the repair. Its winner then restores
  // the cluster record, which expels the nodes.
  Task<bool> is_election_blocked(const cluster::DiskSurvey& survey);

  Environment environment_;
  rpc::RpcClient& rpc_;
  std::set<Incarnation> logged_nodes_;
  // A manager that runs would have won an election by this time.
  TimePoint election_deadline_ = TimePoint::max();
};

}  // namespace gyrefs::fsck
