#pragma once

#include <absl/functional/function_ref.h>

#include "space/region_counters.h"
#include "space/server/region_cache.h"
#include "space/server/space_hold.h"
#include "space/server/trim_queue.h"

namespace gyrefs::space {

class RegionTable;

enum class RegionIndex : uint8_t { kAll, kOpen, kNarrowed, kLost };

// An attempt to give a region another layout. Its destruction aborts it, unless RegionTable::finish_move took
// it, and so does a change of the leader. While it exists, no row of either layout is trimmed.
class RegionMove {
 public:
  RegionMove(const RegionMove&) = delete;
  RegionMove& operator=(const RegionMove&) = delete;
  ~RegionMove();

  const RegionHandle& get_region() const { return region_; }
  const RegionLayout& get_target() const { return target_; }
  // Returns the rows of the target that had live bytes when the move began.
  const RangeSet& get_rows() const { return rows_; }
  bool is_new_shard(const Shard& shard) const { return shard.version == version_; }

 private:
  friend class RegionTable;

  RegionMove(RegionTable& table, RegionHandle region) : table_(table), region_(std::move(region)) {}

  RegionTable& table_;
  RegionHandle region_;
  RegionLayout target_;
  uint64_t version_ = 0;
  RangeSet rows_;
  std::vector<PendingTrim> suspended_trims_;
  SpaceHold target_hold_;
  // For the rows of the current layout that were freed during the move.
  SpaceHold source_hold_;
};

// The leader's access to the region table. Only the open regions and the counters are always in memory.
//
// A change takes effect in memory at once, and is durable after the next commit. A change of a deleted region
// has no effect. Once an entry is found unreadable or malformed, reads and commits fail with EIO.
class RegionTable {
 public:
  using OpenRegions = std::map<std::pair<Incarnation, RegionId>, RegionHandle>;

  // Creates the table if `object` does not exist, and builds its indexes if it has none. Fails if it is
  // damaged.
  static Task<Result<std::unique_ptr<RegionTable>>> open(Environment environment,
                                                         cluster::Membership& membership,
                                                         storage::ObjectStore& objects,
                                                         storage::Object& object);
  RegionTable(const Environment& environment, cluster::Membership& membership, storage::ObjectStore& objects,
              storage::Object& object, proto::SpaceTableHeader header);

  // Returns nullptr if the region does not exist. Waits while many changes are buffered.
  Task<Result<RegionHandle>> load_region(RegionId id);
  // These return up to `max_count` ids above `after`, in ascending order. Fewer means that there are no
  // others.
  Task<Result<std::vector<RegionId>>> list_regions(RegionIndex index, RegionId after, size_t max_count);
  Task<Result<std::vector<RegionId>>> list_regions_on(DiskId disk, RegionId after, size_t max_count);
  Task<Result<std::vector<RegionId>>> list_regions_of_grade(uint32_t dead_grade, RegionId after,
                                                            size_t max_count);
  // By owner and id.
  const OpenRegions& get_open_regions() const { return open_regions_; }
  // Returns the open regions of `owner` whose id is above `last_region`.
  std::vector<RegionHandle> get_regions_of(Incarnation owner, RegionId last_region = 0) const;
  RegionId get_next_region() const { return header_.next_region(); }
  uint64_t get_table_id() const { return header_.table_id(); }
  // See LoadMonitor. The weights are stored with the next change.
  const std::string& get_mean_weights() const { return header_.mean_weights(); }
  void set_mean_weights(std::string weights) { header_.set_mean_weights(std::move(weights)); }
  // Notified after closes and frees.
  Condition& get_change_condition() { return changed_; }

  const TableTotals& get_totals() const { return counters_.get_totals(); }
  ShardTotals get_disk_totals(DiskId disk) const { return counters_.get_disk_totals(disk); }
  ShardTotals get_unverified_totals(DiskId disk) const {
    return counters_.get_unverified_totals(disk, {view_.disks[disk].boot_id, view_.disks[disk].content_id});
  }
  // Counts the shards of `disk` that its next restart would make unverified, or that are already.
  uint64_t count_unconfirmed_shards(DiskId disk) const {
    return counters_.get_unverified_totals(disk, {view_.disks[disk].content_id}).shard_count;
  }
  // Returns the number of open regions with a shard on `disk`.
  uint64_t get_open_shard_count(DiskId disk) const { return open_shard_counts_[disk]; }
  // Returns the number of shards on `disk` that are being written: by the owner of a region, or by a move.
  uint64_t get_unfinished_shard_count(DiskId disk) const {
    return open_shard_counts_[disk] + move_target_counts_[disk];
  }
  // Returns the sectors of `disk` that moves occupy beyond the live rows.
  uint64_t get_held_sectors(DiskId disk) const { return held_sector_counts_[disk]; }

  // `listener` is called for the shards of a region that is closed or moved, and for a verified shard.
  void set_shard_listener(std::function<void(RegionId, const Shard&)> listener) {
    shard_listener_ = std::move(listener);
  }

  // Assigns the id, the checksum seed and the versions of the shards.
  RegionHandle create_region(RegionLayout layout, Incarnation owner, bool is_narrowed,
                             StripeClass stripe_class = StripeClass::kWide);
  // Ignores dead bytes. Deletes a closed region without live bytes.
  void free_bytes(const RegionHandle& region, std::span<const Range> ranges);
  // Frees all bytes except `kept_bytes`.
  void keep_bytes(const RegionHandle& region, const RangeSet& kept_bytes);
  void close_region(const RegionHandle& region);
  void set_narrowed(const RegionHandle& region, bool is_narrowed);
  void set_verified_boot_id(const RegionHandle& region, size_t shard_index, uint64_t boot_id) {
    set_verified_boot_ids(region, {{shard_index, boot_id}});
  }
  // `boot_ids` is indexed by shard.
  void set_verified_boot_ids(const RegionHandle& region, const std::map<size_t, uint64_t>& boot_ids);
  // Makes every shard unverified.
  void request_verification(const RegionHandle& region);
  // Adds the live ones of `bytes` to Region::lost_bytes, or removes them. Returns true if that is a change.
  bool set_bytes_lost(const RegionHandle& region, Range bytes, bool is_lost);

  // `region` is closed and not moving. The shards of `target` with kNewShardVersion get a version and a hold
  // on their space, and may be allocated after the next commit. The others are shards of the current layout.
  std::unique_ptr<RegionMove> begin_move(const RegionHandle& region, RegionLayout target);
  // Replaces the layout, and trims the shards and rows that are no longer in use. Lost bytes stay lost.
  // The `missing_rows` of the replaced shard, which were neither read nor reconstructed, are retained.
  void finish_move(std::unique_ptr<RegionMove> move, bool is_narrowed, RangeSet missing_rows = {});
  // Removes `shard` from the layout, and trims it.
  void release_retained_shard(const RegionHandle& region, const RetainedShard& shard);
  // Trims those of the `allocated_rows` of a shard on `disk` to which neither the table nor a move refers.
  // `region` is the result of load_region.
  void trim_unreferenced_rows(DiskId disk, block::ShardId shard, const RegionHandle& region,
                              const RangeSet& allocated_rows);
  TrimQueue& get_trims() { return trims_; }

  // See TableObject.
  Task<Status> commit() { return object_.commit(); }
  Status record_damage(Status damage) { return object_.record_damage(std::move(damage)); }
  Task<> wait_for_damage() { return object_.wait_for_damage(); }
  Task<> wait_for_buffer_space() { return object_.wait_for_buffer_space(); }
  uint64_t get_change_count() const { return object_.get_change_count(); }
  bool is_durable(uint64_t change_count) const { return object_.is_durable(change_count); }

 private:
  friend class RegionMove;

  // Erases the indexes and counters that an earlier disk format derives differently, for build_indexes.
  Task<Status> reset_indexes();
  Task<Status> build_indexes();
  Task<Status> erase_entries(TablePrefix prefix);
  Task<Status> visit_regions(RegionIndex index, RegionId after,
                             std::function<void(const RegionHandle&)> visit);
  Task<Result<std::vector<RegionId>>> list_ids(std::string prefix, RegionId after, size_t max_count);
  std::string prepare_transaction();
  // Runs `change`, and updates the record, the indexes and the counters.
  void update_region(const RegionHandle& handle, absl::FunctionRef<void(Region&)> change);
  void index_region(const Region& region);
  void add_open_region(const RegionHandle& region);
  void store_record(const Region& region);
  // Stores the insertion or removal of `part` in `ranges`, which are the live or lost bytes of region `id`.
  void update_ranges(TablePrefix prefix, RegionId id, RangeSet& ranges, Range part, bool is_inserted);
  void trim_rows(const Region& region, Range rows);
  void erase_retained_shard(Region& region, const RetainedShard& shard);
  void end_move(RegionMove& move);

  Environment environment_;
  const cluster::ClusterView& view_;
  const Incarnation leader_;
  proto::SpaceTableHeader header_;
  RegionCounters counters_;
  TableObject object_;
  RegionCache cache_;
  TrimQueue trims_;
  std::function<void(RegionId, const Shard&)> shard_listener_ = [](RegionId, const Shard&) {};
  OpenRegions open_regions_;
  std::map<RegionId, RegionMove*> moves_;
  // Indexed by DiskId.
  std::vector<uint64_t> open_shard_counts_ = std::vector<uint64_t>(kMaxDiskCount);
  std::vector<uint64_t> move_target_counts_ = std::vector<uint64_t>(kMaxDiskCount);
  std::vector<uint64_t> held_sector_counts_ = std::vector<uint64_t>(kMaxDiskCount);
  Condition changed_;
};

}  // namespace gyrefs::space
