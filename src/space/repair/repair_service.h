#pragma once

#include "space/region_placement.h"
#include "space/repair/scrubber.h"
#include "space/server/disk_watcher.h"

namespace gyrefs::space {

// Decides what to repair: shards on restarted disks, shards on disks that stay down or are draining, rows
// that readers report, lost rows, and everything in a scrub.
class RepairService {
 public:
  RepairService(const Environment& environment, cluster::Membership& membership, rpc::RpcServer& server,
                RegionTable& table, const RegionPlacement& placement, DiskWatcher& disk_watcher);

  // Sets the fields about redundancy.
  void fill_status(proto::SpaceStatusReply& status);

 private:
  Task<Result<proto::SpaceEmptyReply>> handle_corruption(const proto::SpaceCorruptionRequest& request,
                                                         rpc::CallContext& context);
  Task<Result<proto::SpaceInspectDiskReply>> handle_inspect_disk(
      const proto::SpaceInspectDiskRequest& request, rpc::CallContext& context);

  Task<> run_passes();
  // Visits each region that is degraded or uses a draining disk once. Returns true if there was none.
  Task<bool> run_pass();
  Task<> verify_restarted_shards(RegionLayout layout);
  Task<> move_shard(RegionId id, size_t shard_index);
  Task<> repair_reported_rows();
  // Runs at the start and after each change of a disk, which may have made lost rows readable again.
  Task<> verify_lost_rows();
  Task<> repair_extent(Extent extent);
  bool is_degraded(const Region& region) const;
  bool is_draining(DiskId disk) const;
  bool uses_draining_disk(const RegionLayout& layout) const;
  bool should_move_shards_of(DiskId disk) const;
  // Returns the shards whose disk is up and has restarted since their verification.
  ShardSet get_restarted_shards(const RegionLayout& layout) const;

  Environment environment_;
  cluster::Membership& membership_;
  RegionTable& table_;
  const RegionPlacement& placement_;
  DiskWatcher& disk_watcher_;
  RowRepairer repairer_;
  Scrubber scrubber_;
  // The event is set once the extent has been processed.
  std::map<Extent, std::shared_ptr<Event>> reported_extents_;
  Condition extent_reported_;
  rpc::RpcService service_;
  TaskGroup tasks_;
};

}  // namespace gyrefs::space
