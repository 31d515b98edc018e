#pragma once

#include "space/server/region_table.h"

namespace gyrefs::space {

// Saves the verification of a disk's shards after a restart.
//
// A shard is first stored with the boot id of its disk, so any restart makes it unverified. Once its region
// is closed, this class has the disk raise its write counter. When the cluster record has that value, a
// rollback to before the shard's writes would change the disk's content id, so the shard takes the content id
// instead.
class ShardConfirmer {
 public:
  ShardConfirmer(const Environment& environment, cluster::Membership& membership, RegionTable& table);

  uint64_t get_confirmed_count() const { return confirmed_count_; }

 private:
  struct DiskQueue {
    // The regions whose shard on the disk was completed after the current round began.
    std::set<RegionId> regions;
    bool is_running = false;
  };
  // A committed write counter covers the shard, if that still has `boot_id`.
  struct Confirmation {
    uint64_t boot_id = 0;
    uint64_t content_id = 0;
  };

  // Adds the shards that the previous leader has not confirmed, unless their regions are old.
  Task<> add_recent_shards();
  void add_shard(RegionId region, const Shard& shard);
  Task<> run_rounds(DiskId disk);
  // Returns true once the view has a write counter that covers the writes acknowledged before the call.
  Task<bool> confirm_writes(DiskId disk, uint64_t boot_id);
  // One view ends the rounds of all disks, so this changes the record of a region once for all its shards.
  Task<> store_confirmations();
  void confirm_shards(const RegionHandle& region, const std::map<DiskId, Confirmation>& confirmations);

  Environment environment_;
  cluster::Membership& membership_;
  RegionTable& table_;
  std::map<DiskId, DiskQueue> queues_;
  // Not yet in the table.
  std::map<RegionId, std::map<DiskId, Confirmation>> confirmations_;
  Condition confirmation_added_;
  uint64_t& confirmed_count_ = environment_.metrics.get_counter("confirmed_shard_count");
  TaskGroup tasks_;
};

}  // namespace gyrefs::space
