#pragma once

#include <functional>
#include <map>
#include <set>

#include "cluster/link_survey.h"
#include "rpc/rpc_client.h"

namespace gyrefs::cluster {

// The end of the expulsion reason after report_stalled.
constexpr std::string_view kStallReasonSuffix = " reports that it blocks other members";
// The end of the expulsion reason of a node that reaches none of the nodes of a larger side.
constexpr std::string_view kPartitionReasonSuffix = " on the smaller side of a partition";

// Decides, during one term, which members to expel after reports about members that still renew their leases.
class ReportArbiter {
 public:
  using ExpelFunction = std::function<void(Incarnation, std::string reason)>;

  // `view` and `leases` outlive the arbiter.
  ReportArbiter(const Environment& environment, rpc::RpcClient& rpc, const ClusterView& view,
                const LeaseTable& leases, ExpelFunction expel);

  // Probes both ends of the link from other members, and expels the end with fewer working links. If the
  // nodes are partitioned between the two ends, that end's whole side is expelled with it.
  void report_unreachable(Incarnation reporter, Incarnation peer);
  // Expels `peer`, unless the cluster was impaired during the last lease period, or `peer` has waited for its
  // kernel during the last watcher_timeout. A recovery is no impairment for a node that reports itself.
  void report_stalled(Incarnation reporter, Incarnation peer);
  void record_kernel_wait(Incarnation member);
  // Writes wait for a disk with a high latency, which can stall any member.
  void record_disk_wait();
  // Notes whether the cluster is impaired now. Called periodically.
  void record_cluster_health();

 private:
  // The recent verdicts on the link between two nodes.
  struct LinkVerdicts {
    size_t count = 0;
    uint64_t last_victim_session_id = 0;
    TimePoint expiry_time;
  };

  // Records a verdict against `victim` on its link to `other_end`, which has as many working links. Returns
  // true if `other_end` should lapse instead.
  bool record_link_verdict(Incarnation victim, Incarnation other_end);
  Task<> investigate_link(Incarnation reporter, Incarnation peer);
  // Returns the nodes that are connected to `member`. Empty for a manager.
  std::set<Incarnation> find_side(const LinkSurvey& survey, Incarnation member) const;
  // The same, but empty unless `other_end` is on another side, which has at least two nodes and is not
  // smaller.
  std::set<Incarnation> find_smaller_side(const LinkSurvey& survey, Incarnation member,
                                          Incarnation other_end) const;

  Environment environment_;
  rpc::RpcClient& rpc_;
  const ClusterView& view_;
  const LeaseTable& leases_;
  const ExpelFunction expel_;
  const LeaseTiming timing_;
  // The ends of the links under investigation.
  std::set<Incarnation> suspects_;
  // The last renewal with is_waiting_for_kernel of each member, if it is within watcher_timeout.
  std::map<Incarnation, TimePoint> kernel_wait_times_;
  // By the two Member::session_id values, in ascending order.
  std::map<std::pair<uint64_t, uint64_t>, LinkVerdicts> link_verdicts_;
  TimePoint last_impairment_time_;
  // The last time at which no member was being recovered.
  TimePoint recovery_start_time_;
  // The last time at which a recovery was in its first two base periods.
  TimePoint last_recovery_time_ = TimePoint::min();
  TaskGroup tasks_;
};

}  // namespace gyrefs::cluster
