#pragma once

#include <map>
#include <variant>

#include "cluster/leader_client.h"
#include "proto/cluster.pb.h"

namespace gyrefs::cluster {

// Tells the cluster manager about the nodes and block servers that keep sending their joins and renewals to
// this standby manager. A cluster manager that they cannot reach would otherwise take them for dead.
class WaitingNodeReporter {
 public:
  // The join id of a member or node, or the name of a block server.
  using SenderId = std::variant<uint64_t, std::string>;

  explicit WaitingNodeReporter(const Environment& environment);

  void record_request(const SenderId& sender);
  // Returns the senders that have been waiting for get_isolation_timeout.
  proto::ReportWaitingNodesRequest make_report() const;

 private:
  struct Requests {
    TimePoint first_time;
    TimePoint last_time;
  };

  Task<> send_reports();

  Environment environment_;
  const LeaseTiming timing_;
  rpc::RpcClient rpc_;
  LeaderClient leader_;
  // send_reports runs while there are any.
  std::map<SenderId, Requests> requests_;
  TaskGroup tasks_;
};

}  // namespace gyrefs::cluster
