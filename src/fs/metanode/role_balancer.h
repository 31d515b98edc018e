#pragma once

#include "fs/metanode/inode_owner.h"
#include "fs/metanode/link_monitor.h"
#include "proto/role.pb.h"

namespace gyrefs::fs {

// Measures the loads that RolePolicy needs, and offers this node's metanode roles to the nodes that it
// selects. An offer is only advice: the role moves when the receiver acquires the metanode token.
class RoleBalancer {
 public:
  RoleBalancer(const NodeContext& context, rpc::RpcServer& server, InodeCache& inodes, InodeOwner& owner);

  // Called after each request that this node has received as a metanode, its own included.
  void record_request(InodeId id, Incarnation sender, RequestKind kind);
  // For a handover.
  void refuse_offers() { refusal_end_ = TimePoint::max(); }

 private:
  using Windows = std::map<InodeId, RequestWindow>;
  using Loads = std::map<Incarnation, NodeLoad>;

  // Returns null if this node is not the metanode.
  RolePolicy* find_policy(InodeId id) const;
  bool has_opened(InodeId id) const;
  // Sets the fields of `window` that describe the inode at the end of the interval.
  void complete_window(InodeId id, RequestWindow& window) const;
  // Returns RequestWindow::change_rate of the current interval so far.
  double get_change_rate(InodeId id) const;
  Task<NodeLoad> measure_load(Duration duration) const;
  // Runs until an interval has no remote request.
  Task<> run_reviews();
  // `users` are those that may get one of the roles.
  Task<> move_roles(Windows windows, std::set<Incarnation> users);
  Task<> fetch_load(Incarnation user, Loads& loads) const;
  std::map<std::string, double> estimate_manager_loads() const;
  // Sets window.spare_nodes, and adds their loads. If the managers' machines have some, it considers no
  // others.
  Task<> find_spare_nodes(InodeId id, RequestWindow& window, std::map<std::string, double> manager_loads,
                          Loads& loads) const;
  Task<> add_spare_node_if_near(Incarnation node, RequestWindow& window, Loads& loads) const;
  // Sets window.only_watcher unless the distance of `watcher` would make the appends slower.
  Task<> restore_watcher_if_near(RequestWindow& window, Incarnation watcher) const;
  // Returns true if the round trip to `node` is at most about twice that to `user`.
  Task<bool> is_near(Incarnation node, Incarnation user) const;
  Task<std::optional<Duration>> measure_round_trip(Incarnation node) const;
  proto::RoleOffer make_offer(const RolePolicy& policy) const;
  // Offers the role to each of `targets` in turn, until one accepts it. Logs the `description` of the reason.
  Task<> offer_role(InodeId id, std::vector<Incarnation> targets, proto::RoleOffer offer,
                    std::string description);

  Task<Result<proto::MeasureLoadReply>> report_load(const proto::MeasureLoadRequest& request,
                                                    rpc::CallContext& call);
  Task<Result<proto::RoleOfferReply>> accept_offer(const proto::RoleOffer& offer, rpc::CallContext& call);

  NodeContext context_;
  InodeCache& inodes_;
  InodeOwner& owner_;
  LinkMonitor link_{context_};
  // Of the current review interval. A window starts with a remote request.
  Windows windows_;
  TimePoint window_start_time_ = TimePoint::min();
  bool is_reviewing_ = false;
  // The last review of each recent widely shared file with several watchers. Each read or write of such a
  // file loads its token server, also after its role has left this node.
  std::map<InodeId, TimePoint> watched_file_times_;
  // A node that has given a role away because of its load accepts none until this time.
  TimePoint refusal_end_ = TimePoint::min();
  // Until this time, other metanodes may have a load of this node from before its last widely shared role.
  TimePoint shared_role_refusal_end_ = TimePoint::min();
  Incarnation last_shared_role_sender_ = kNoIncarnation;
  TaskGroup tasks_;
  rpc::RpcService service_;
};

}  // namespace gyrefs::fs
