#pragma once

#include <functional>

#include "base/timeouts.h"
#include "cluster/cluster_view.h"
#include "proto/cluster.pb.h"
#include "proto/space.pb.h"
#include "rpc/rpc_client.h"

namespace gyrefs::manager {

struct DiskProgress {
  enum class Step : uint8_t {
    kChangingAddress,
    kWaitingForServer,
    kWaitingForAdmission,
    kCatchingUp,
    kRebuilding,
    kDraining
  };

  Step step;
  // For kRebuilding and kDraining: raw bytes of the disk.
  uint64_t remaining_bytes = 0;
  uint64_t total_bytes = 0;

  bool operator==(const DiskProgress&) const = default;
};

// The administrator's side of the changes of the disk table. It needs no membership. The cluster does the
// work, so an operation may be cancelled at any point, and repeated.
class DiskOperations {
 public:
  // Calls `report_progress` at each poll.
  DiskOperations(const Environment& environment, std::function<void(const DiskProgress&)> report_progress);

  // With `waits`, each of these two returns once the block server is up and holds all that it should.
  Task<Status> add_disk(DiskEntry server, bool waits);
  Task<Status> replace_disk(DiskEntry server, bool waits);
  // Returns once the disk is removed. Fails without a change if the other disks cannot hold all data and
  // preallocations, and leaves it draining if that becomes so later.
  Task<Status> remove_disk(std::string name);

 private:
  Task<Status> request_change(proto::ChangeDiskRequest::Action action, DiskEntry server,
                              Epoch empty_epoch = 0);
  Task<Status> refresh_view();
  // Retries until a space manager answers whose view is at least as new as view_.
  Task<Result<proto::SpaceInspectDiskReply>> inspect_disk(DiskId disk, bool requests_removal = false);
  Task<Status> wait_until_rebuilt(std::string name);
  Task<Status> wait_until_removed(DiskId disk);
  // Returns the time for which an operation waits for a cluster manager, or for a blocked drain.
  Duration get_timeout() const { return 3 * LeaseTiming(environment_.config).base_period; }

  Environment environment_;
  std::function<void(const DiskProgress&)> report_progress_;
  rpc::RpcClient rpc_;
  cluster::ClusterView view_;
};

}  // namespace gyrefs::manager
