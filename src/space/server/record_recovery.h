#pragma once

#include "block/client/block_client.h"
#include "cluster/membership.h"
#include "space/layout_inference.h"
#include "space/region_table_format.h"
#include "space/stripe_policy.h"

namespace gyrefs::space {

// Writes the records and live ranges in the lost keys of the region table again, from the shard tables and
// sectors of the block servers. Every byte of an allocated row becomes live, until fsck frees the unused
// ones.
class RecordRecovery {
 public:
  // A recovered shard gets the `verified_boot_id` of `absent_shard`, which no disk has. One that no disk
  // lists also gets its `version`, which is unused. So the data mover verifies or rebuilds each.
  RecordRecovery(const Environment& environment, cluster::Membership& membership,
                 storage::ObjectStore& objects, storage::Object& object, Shard absent_shard);

  Task<Status> run();

 private:
  Task<Status> recover_key_range(storage::LostKeyRange keys);
  Task<Status> recover_region(RegionId id, std::vector<SampledShard> shards);
  // Returns the record and the live ranges of region `id` that are left.
  Task<Result<std::vector<storage::ObjectEntry>>> read_entries(RegionId id);
  Task<Status> replace_entries(const Region& region, const std::vector<storage::ObjectEntry>& old_entries);

  // Returns no shards for a disk that is skipped.
  Task<std::vector<block::ShardRows>> list_shards(DiskId disk, RegionId first_region);
  Task<> read_sector(RegionId id, SampledShard& shard, uint64_t row);
  // The regions with shards on an absent disk may be dropped for good, which only a repair may accept.
  bool can_skip_absent_disks();
  // Repeats `call` while `disk` is absent and cannot be skipped, and a few times after any other failure.
  template <typename T>
  Task<Result<T>> call_disk(DiskId disk, std::function<Task<Result<T>>()> call);
  Task<std::optional<RegionLayout>> recover_layout(RegionId id, std::vector<SampledShard> shards);
  // Returns the emptiest disk outside the failure groups in `used_groups`.
  std::optional<DiskId> select_spare_disk(StripeShape shape, const std::vector<DiskId>& used_disks) const;
  // Returns true if a stripe of `shape` that has shards on `used_disks` may have one on `disk`.
  bool can_add_disk(StripeShape shape, const std::vector<DiskId>& used_disks, DiskId disk) const;
  // Returns the shape of `inferred`. If its shards share failure groups, that includes the parity shards
  // which permit this, even if they were not found.
  StripeShape complete_shape(const InferredLayout& inferred, const std::vector<SampledShard>& shards) const;

  Environment environment_;
  const cluster::ClusterView& view_;
  storage::ObjectStore& objects_;
  storage::Object& object_;
  const Shard absent_shard_;
  StripePolicy policy_;
  block::BlockClient blocks_;
  std::vector<uint64_t> free_sector_counts_ = std::vector<uint64_t>(kMaxDiskCount);
  TimePoint skip_time_ = TimePoint::max();
  bool has_logged_wait_ = false;
};

}  // namespace gyrefs::space
