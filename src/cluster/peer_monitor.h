#pragma once

#include "base/timeouts.h"
#include "cluster/cluster_view.h"
#include "proto/cluster.pb.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"

namespace gyrefs::cluster {

// Asks the member `incarnation` which of `peers` answer it. Fails if it is not active in `view`, or after
// `timeout`.
Task<Result<proto::ProbeMemberReply>> probe_member(rpc::RpcClient& rpc, const ClusterView& view,
                                                   Incarnation incarnation, std::vector<Incarnation> peers,
                                                   Duration timeout);

// One member's part in the detection of broken links: it answers probes, and probes the peers that its
// callers report, so that only lasting connection failures reach the cluster manager.
class PeerMonitor {
 public:
  // Upper bound of the peers in one request.
  static constexpr size_t kMaxPeerCount = 16;

  // `view` outlives the monitor.
  PeerMonitor(const Environment& environment, rpc::RpcServer& server, rpc::RpcClient& rpc,
              const ClusterView& view, Incarnation incarnation);

  void report_unreachable(Incarnation peer);
  // Returns the peers that have failed every probe for most of a lease period and are still being reported.
  std::vector<Incarnation> get_unreachable_peers() const;

 private:
  struct Suspect {
    TimePoint last_report_time;
    bool is_confirmed = false;
  };

  Task<Result<proto::ProbeMemberReply>> handle_probe(const proto::ProbeMemberRequest& request,
                                                     rpc::CallContext&);
  Task<Result<proto::ProbeAddressReply>> handle_address_probe(const proto::ProbeAddressRequest& request,
                                                              rpc::CallContext&);
  Task<bool> is_reachable(Incarnation peer);
  Task<> monitor_peer(Incarnation peer, int64_t initial_failure_count);

  Runtime& runtime_;
  rpc::RpcClient& rpc_;
  const ClusterView& view_;
  const Incarnation incarnation_;
  const LeaseTiming timing_;
  std::map<Incarnation, Suspect> suspects_;
  rpc::RpcService service_;
  TaskGroup tasks_;
};

}  // namespace gyrefs::cluster
