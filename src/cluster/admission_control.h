#pragma once

#include "cluster/lease_table.h"
#include "rpc/rpc_client.h"

namespace gyrefs::cluster {

// Delays the joins of a node that keeps failing, because each failure stalls the other nodes for a lease
// period. A node is identified by its name and host, so the delay also applies to a restarted process.
// The history is in the memory of one term (journal/flapping-nodes.md).
class AdmissionControl {
 public:
  // `view` and `leases` outlive this object.
  AdmissionControl(const Environment& environment, rpc::RpcClient& rpc, const ClusterView& view,
                   const LeaseTable& leases);

  // Returns 0 if `member` may join now, and otherwise the time after which it should ask again.
  Task<Duration> get_admission_delay(Member member);
  // True if the node was expelled with the smaller side of a partition, and its links have not worked since.
  // It would stall the larger side again, so get_admission_delay does not return 0 for it.
  bool is_partitioned(const Member& member) const;
  // Notes the forced expulsions in `next_view`, before the view and the leases adopt it.
  void record_expulsions(const ClusterView& next_view);
  // True if the node's own failures explain a silence of the active member `incarnation`: a successor has
  // asked to join, or it has only just replaced a failed incarnation.
  bool is_failing(Incarnation incarnation) const;

 private:
  // The name and the host.
  using NodeKey = std::pair<std::string, std::string>;

  struct History {
    // Consecutive failures. The mounts of one host that fail together count as one.
    uint32_t failure_count = 0;
    // The failures of earlier incarnations are in failure_count.
    Incarnation first_uncounted = kNoIncarnation + 1;
    Incarnation last_failed = kNoIncarnation;
    bool is_partitioned = false;
    TimePoint expulsion_time = TimePoint::min();
    TimePoint admission_time = TimePoint::min();
    // The history is forgotten at this time.
    TimePoint expiry_time = TimePoint::min();
  };

  // Returns the newest active incarnation of the node that does not answer a probe, or kNoIncarnation.
  Task<Incarnation> find_unresponsive_predecessor(NodeKey key);
  // True if fewer than half of a random sample of nodes reach `address`.
  Task<bool> is_address_unreachable(Address address);
  // Returns the time from the last expulsion to the next admission.
  Duration get_rejoin_delay(uint32_t failure_count) const;
  // Returns the longest delay that leaves the session of `member` half of its expulsion_timeout to resume.
  Duration get_max_session_delay(const Member& member) const;
  void extend_history(History& history, Duration delay) const;
  void erase_expired_histories();

  Environment environment_;
  rpc::RpcClient& rpc_;
  const ClusterView& view_;
  const LeaseTable& leases_;
  const LeaseTiming timing_;
  // The lowest incarnation that this term admits.
  const Incarnation first_incarnation_;
  std::map<NodeKey, History> histories_;
};

}  // namespace gyrefs::cluster
