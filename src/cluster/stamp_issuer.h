#pragma once

#include "cluster/cluster_view.h"
#include "runtime/environment.h"

namespace gyrefs::cluster {

// Decides, during one term of the leader, when the view gets a new block::DiskStamp, and what it contains.
class StampIssuer {
 public:
  // `stamp` is that of the cluster record at the start of the term.
  StampIssuer(const Environment& environment, const block::DiskStamp& stamp)
      : environment_(environment), acknowledged_epochs_(stamp.acknowledged_epochs) {}

  // Records that `disk` has made the stamp of `epoch` durable.
  void record_acknowledgement(DiskId disk, Epoch epoch);
  bool is_stamp_due(const ClusterView& view) const;
  // Replaces the stamp of the next view, if a new one is due.
  void update_view(ClusterView& view);

 private:
  Environment environment_;
  // Indexed by DiskId.
  std::vector<Epoch> acknowledged_epochs_;
  // Empty before the first stamp of this term.
  std::optional<TimePoint> last_issue_time_;
};

}  // namespace gyrefs::cluster
