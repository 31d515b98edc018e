#pragma once

#include "cluster/cluster_view.h"
#include "proto/cluster.pb.h"
#include "rpc/rpc_client.h"

// Requests to the cluster manager that need no membership. `rpc` may carry kNoIncarnation.
// Each fails with ETIMEDOUT if it has no answer after `timeout`.
namespace gyrefs::cluster {

// The cluster manager's knowledge of the lease of an active member.
struct LeaseStatus {
  // The time since the last renewal.
  Duration silence{};
  Duration remaining_time{};
  // Set if the member will be expelled at the end of its lease.
  std::string expulsion_reason;
  // See Membership::set_problem.
  std::string problem;
  // Empty until the member has renewed its lease with this cluster manager.
  std::string program_version;
};

struct MembershipStatus {
  ClusterView view;
  std::map<Incarnation, LeaseStatus> leases;
  // By DiskId: the last latency that the block server has reported.
  std::vector<Duration> disk_latencies;
};

Task<Result<MembershipStatus>> fetch_membership_status(Environment environment, rpc::RpcClient& rpc,
                                                       Duration timeout);

// Returns the current view.
Task<Result<ClusterView>> fetch_cluster_view(Environment environment, rpc::RpcClient& rpc,
                                             Duration timeout = 5s);

// Returns once the cluster manager shows all of `incarnations` as recovered. It has no timeout.
Task<> wait_for_recovery(Environment environment, std::vector<Incarnation> incarnations);

// Declares that nothing uses the lease of `holder` or ever will, so that it is expelled at once. Returns when
// that is committed, or after lease_duration, when the lease has ended by itself.
Task<> release_lease(Environment environment, LeaseHolder holder);

// Asks each manager once, and returns true if one answers as the cluster manager. Unlike the other requests,
// it does not wait for managers that refuse the connection, or for an election.
Task<bool> is_cluster_running(Environment environment, rpc::RpcClient& rpc, Duration timeout = 2s);
// The same for any manager process, whether or not it leads.
Task<bool> is_manager_running(Environment environment, rpc::RpcClient& rpc, Duration timeout);

// Returns once the expulsion of `member` is committed, which takes a lease period if it does not answer.
// It ends a lapse too. Fails with ENOENT if `member` has never joined.
Task<Status> expel_member(Environment environment, rpc::RpcClient& rpc, Incarnation member,
                          Duration timeout = 30s);

// Returns once the change of the disk table is committed or refused. A change of an address takes half of
// lease_duration.
Task<Status> change_disk(Environment environment, rpc::RpcClient& rpc, proto::ChangeDiskRequest request,
                         Duration timeout);

}  // namespace gyrefs::cluster
