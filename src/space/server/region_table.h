#pragma once

#include <deque>
#include <set>

#include "cluster/membership.h"
#include "space/region_table_format.h"
#include "space/server/change_history.h"
#include "space/server/disk_space.h"

namespace gyrefs::space {

// The region table in memory, with the space of each disk derived from it.
//
// A change takes effect in memory at once, and joins the next transaction. Transactions become durable in
// order, so sectors that one change vacates and a later one occupies are written only after both are durable.
class RegionTable {
 public:
  // Fails with EIO if the table is malformed or two rows claim one sector.
  static Task<Result<std::unique_ptr<RegionTable>>> open(Environment environment,
                                                         cluster::Membership& membership,
                                                         storage::ObjectStore& objects);
  RegionTable(const Environment& environment, cluster::Membership& membership, storage::ObjectStore& objects,
              storage::Object& object);

  const std::map<RegionId, Region>& get_regions() const { return regions_; }
  // The result is valid until the next change.
  const Region* find_region(RegionId id) const;
  // Returns true if the region of `layout` exists and has not been widened since. Its shards may have moved.
  bool has_rows_of(const RegionLayout& layout) const;
  // Returns the ids of the open regions, in ascending order of owner and id.
  const std::set<std::pair<Incarnation, RegionId>>& get_open_regions() const { return open_regions_; }
  // Returns the open regions of `owner` whose id is above `last_region`.
  std::vector<RegionId> get_regions_of(Incarnation owner, RegionId last_region = 0) const;
  const std::set<Quarantine>& get_quarantines() const { return quarantines_; }
  // `disk` is in the view. The result stays valid.
  DiskSpace& get_disk_space(DiskId disk);
  // Returns the number of open regions with a shard on `disk`.
  uint64_t get_open_shard_count(DiskId disk) const { return open_shard_counts_[disk]; }

  // `listener` is called for each shard that is stored in a closed region, and when its region is closed.
  void set_shard_listener(std::function<void(RegionId, const Shard&)> listener) {
    shard_listener_ = std::move(listener);
  }

  // Assigns the id and the checksum seed. The sectors of `layout` are available.
  const Region& create_region(RegionLayout layout, Incarnation owner, bool is_narrowed);
  // Ignores dead bytes and unknown regions. Deletes a closed region without live bytes.
  void free_bytes(RegionId id, Range bytes);
  // Frees all bytes of the open region `id` except `kept_bytes`.
  void keep_bytes(RegionId id, const RangeSet& kept_bytes);
  void close_region(RegionId id);
  // Replaces a shard of a closed region. If the position differs, its live rows are unoccupied.
  void replace_shard(RegionId id, size_t shard_index, const Shard& shard);
  // Replaces the layout of a closed region. The sectors of its live rows in `layout` are unoccupied, and
  // valid, so none of its bytes is lost afterwards.
  void replace_layout(const RegionLayout& layout, bool is_narrowed);
  // Pins the available `rows` of `shard`. They may be written after the next commit.
  void pin_copy_target(const Shard& shard, Range rows);
  // Adds the live ones of `bytes` to Region::lost_bytes, or removes them. Returns true if that is a change.
  bool set_bytes_lost(RegionId id, Range bytes, bool is_lost);
  uint64_t count_lost_bytes() const;
  void add_quarantine(const Quarantine& quarantine);
  // Removes the quarantines q with first <= q < last.
  void remove_quarantines(const Quarantine& first, const Quarantine& last);

  // Returns once all earlier changes are durable, with a valid lease. A failure is permanent.
  Task<Status> commit();

  bool is_region_durable(RegionId id) const { return history_.is_region_durable(id); }
  // Returns true if `rows` of `shard` are pinned, so that they cannot be reused while the leader writes them.
  bool is_pinned(const Shard& shard, Range rows) const;
  // Returns true if `rows` of `shard` are pinned, and belong to no other region after a crash of the leader.
  bool is_safe_copy_target(const Shard& shard, Range rows) const;

 private:
  Status occupy_live_rows(const Region& region);
  void vacate_rows(const RegionLayout& layout, const std::vector<Range>& row_ranges);
  Status insert_region(Region region);
  void store_region(const Region& region);
  void delete_region_if_dead(const Region& region);
  void put_entry(std::string key, std::string value);
  void erase_entry(std::string key);

  Environment environment_;
  cluster::Membership& membership_;
  storage::ObjectStore& objects_;
  storage::Object& object_;

  std::function<void(RegionId, const Shard&)> shard_listener_ = [](RegionId, const Shard&) {};
  RegionId next_region_ = 1;
  std::map<RegionId, Region> regions_;
  std::set<std::pair<Incarnation, RegionId>> open_regions_;
  std::set<Quarantine> quarantines_;
  std::deque<DiskSpace> disks_;
  std::vector<uint64_t> open_shard_counts_ = std::vector<uint64_t>(kMaxDiskCount);

  // The changes that are not applied to the object yet. nullopt erases the key.
  std::map<std::string, std::optional<std::string>> changed_entries_;
  ChangeHistory history_{object_};
  Status failure_;
};

}  // namespace gyrefs::space
