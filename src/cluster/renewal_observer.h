#pragma once

#include <set>

#include "proto/manager.pb.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"

// Finds the running nodes without a cluster manager: each keeps sending its renewals to every manager.
namespace gyrefs::cluster {

// The manager's side.
class RenewalObserver {
 public:
  RenewalObserver(const Environment& environment, rpc::RpcServer& server);

  void record_renewal(Incarnation incarnation);

 private:
  struct Observation : ListHook {
    std::set<Incarnation> incarnations;
  };

  Task<Result<proto::ObserveRenewalsReply>> observe_renewals(const proto::ObserveRenewalsRequest& request,
                                                             rpc::CallContext& context);

  Environment environment_;
  const rpc::RpcServer& server_;
  IntrusiveList<Observation> observations_;
  rpc::RpcService service_;
};

// Returns the members that request a lease, except those of the managers that answer. Takes less than half of
// LeaseTiming::base_period if all of them answer. Fails with ETIMEDOUT if none does.
Task<Result<std::set<Incarnation>>> list_renewing_nodes(Environment environment, rpc::RpcClient& rpc);

}  // namespace gyrefs::cluster
