#pragma once

#include "space/mover/disk_reconciler.h"
#include "space/mover/page_space_evacuator.h"
#include "space/mover/rebalancer.h"
#include "space/mover/region_compactor.h"
#include "space/mover/scrubber.h"

namespace gyrefs::space {

// Schedules all background work on file data, on the leader. Its parts differ in how they choose a region and
// its target. The RegionMover executes their jobs on the block servers.
class DataMover {
 public:
  DataMover(const Environment& environment, cluster::Membership& membership, rpc::RpcServer& server,
            const DiskTopology& topology, RegionTable& table, SpaceLedger& ledger,
            const RegionPlacement& placement, ShardAllocator& allocator, DiskWatcher& disk_watcher);

  DiskMask get_target_disks() const { return context_.get_compaction_disks(); }
  // While this holds, no region should be narrowed by choice.
  bool is_short_of_space() const { return context_.is_short_of_space(); }
  // Recovers space without a delay, because a call waits for it. Returns false if no move can start.
  Task<bool> start_recovery();
  // Rebalancing frees no sector, but makes wider stripes fit.
  bool is_recovering_space() const { return compactor_.has_jobs() || rebalancer_.has_moves(); }
  bool are_moves_failing() const { return mover_.are_moves_failing(); }
  // Sets the fields about redundancy and background work.
  void fill_status(proto::SpaceStatusReply& status) const;

 private:
  // The sectors that cannot leave a disk: for lack of a target, and because of unreadable rows.
  struct BlockedSectors {
    uint64_t unmovable_count = 0;
    uint64_t unrecoverable_count = 0;
  };

  Task<Result<proto::SpaceInspectDiskReply>> handle_inspect_disk(
      const proto::SpaceInspectDiskRequest& request, rpc::CallContext& context);
  // Extrapolates if the disk has many shards.
  Task<Result<BlockedSectors>> estimate_blocked_sectors(DiskId disk);

  RegionMover mover_;
  MoverContext context_;
  DiskReconciler reconciler_;
  RebuildScheduler rebuilds_;
  Scrubber scrubber_;
  RegionCompactor compactor_;
  Rebalancer rebalancer_;
  PageSpaceEvacuator evacuator_;
  rpc::RpcService service_;
};

}  // namespace gyrefs::space
