#include "space/server/region_table.h"

#include <absl/strings/str_cat.h>

#include "base/invariant.h"
#include "base/key_encoding.h"
#include "block/client/block_client.h"
#include "cluster/damage_reporting.h"

namespace gyrefs::space {

Task<Result<std::unique_ptr<RegionTable>>> RegionTable::open(Environment environment,
                                                             cluster::Membership& membership,
                                                             storage::ObjectStore& objects) {
  CO_ASSIGN_OR_RETURN(storage::Object* const object, co_await objects.open(kRegionTableObject));
  const cluster::ClusterView& view = membership.get_view();
  Result<RegionTableContents> loaded = co_await load_region_table(view.disk_table, *object);
  if (!loaded.ok() || !object->get_lost_keys().empty()) {
    environment.logger.error("the region table is damaged, and is rebuilt from its readable entries");
    const cluster::DamageReport damage{.damaged_objects = {kRegionTableObject}};
    co_await cluster::update_damage_report(environment.runtime, membership, damage);
    CO_RETURN_IF_ERROR(co_await salvage_region_table(view.disk_table, objects, *object));
    loaded = co_await load_region_table(view.disk_table, *object);
  }
  CO_ASSIGN_OR_RETURN(RegionTableContents contents, std::move(loaded));
  auto table = std::make_unique<RegionTable>(environment, membership, objects, *object);
  // Each leader has ids of its own, so none is reused even if the table is lost or outdated.
  table->next_region_ = std::max(contents.next_region, RegionId{membership.get_incarnation()} << 32);
  for (auto& [id, region] : contents.regions) CO_RETURN_IF_ERROR(table->insert_region(std::move(region)));
  for (const Quarantine& quarantine : contents.quarantines) {
    table->quarantines_.insert(quarantine);
    table->get_disk_space(quarantine.disk).pin(quarantine.sectors);
  }
  // Only a table that has lost changes has open regions of a recovered owner.
  for (const auto& [owner, id] : std::set(table->open_regions_)) {
    if (view.get_state(owner) == cluster::MemberState::kRecovered) table->close_region(id);
  }
  CO_RETURN_IF_ERROR(co_await table->commit());
  co_return table;
}

RegionTable::RegionTable(const Environment& environment, cluster::Membership& membership,
                         storage::ObjectStore& objects, storage::Object& object)
    : environment_(environment), membership_(membership), objects_(objects), object_(object) {}

DiskSpace& RegionTable::get_disk_space(DiskId disk) {
  const std::vector<DiskEntry>& entries = membership_.get_view().disk_table.entries;
  while (disks_.size() <= disk)
    disks_.emplace_back(block::get_data_sector_count(entries.at(disks_.size()).size));
  return disks_[disk];
}

const Region* RegionTable::find_region(RegionId id) const {
  const auto found = regions_.find(id);
  return found == regions_.end() ? nullptr : &found->second;
}

bool RegionTable::has_rows_of(const RegionLayout& layout) const {
  const Region* region = find_region(layout.id);
  return region != nullptr && region->layout.data_shard_count == layout.data_shard_count;
}

std::vector<RegionId> RegionTable::get_regions_of(Incarnation owner, RegionId last_region) const {
  std::vector<RegionId> ids;
  for (auto entry = open_regions_.upper_bound({owner, last_region});
       entry != open_regions_.end() && entry->first == owner; ++entry) {
    ids.push_back(entry->second);
  }
  return ids;
}

const Region& RegionTable::create_region(RegionLayout layout, Incarnation owner, bool is_narrowed) {
  const RegionId id = next_region_++;
  history_.record_region(id);
  layout.id = id;
  layout.checksum_seed = environment_.runtime.get_random_number();
  Region region{std::move(layout), owner, {}, is_narrowed};
  region.live_bytes.insert({0, region.layout.get_size()});
  store_region(region);
  put_entry(make_live_range_key(id, region.layout.get_size()), encode_key_number(0));
  GYREFS_CHECK(insert_region(std::move(region)).ok());
  return regions_.at(id);
}

void RegionTable::free_bytes(RegionId id, Range bytes) {
  const auto found = regions_.find(id);
  if (found == regions_.end()) return;
  Region& region = found->second;
  if (!region.lost_bytes.is_empty()) set_bytes_lost(id, bytes, false);
  for (const Range& freed : region.live_bytes.get_ranges(bytes)) {
    const Range live = *region.live_bytes.find_range(freed.begin);
    if (live.begin < freed.begin)
      put_entry(make_live_range_key(id, freed.begin), encode_key_number(live.begin));
    if (freed.end < live.end) {
      put_entry(make_live_range_key(id, live.end), encode_key_number(freed.end));
    } else {
      erase_entry(make_live_range_key(id, live.end));
    }
    region.live_bytes.erase(freed);
    const Range rows = region.layout.get_rows(freed);
    vacate_rows(region.layout, region.get_live_rows(rows).get_gaps(rows));
  }
  delete_region_if_dead(region);
}

void RegionTable::keep_bytes(RegionId id, const RangeSet& kept_bytes) {
  for (const Range& dropped : kept_bytes.get_gaps(kWholeRange)) free_bytes(id, dropped);
}

void RegionTable::close_region(RegionId id) {
  Region& region = regions_.at(id);
  open_regions_.erase({region.owner, id});
  for (const Shard& shard : region.layout.shards) --open_shard_counts_[shard.disk];
  region.owner = kNoIncarnation;
  store_region(region);
  for (const Shard& shard : region.layout.shards) shard_listener_(id, shard);
  delete_region_if_dead(region);
}

void RegionTable::replace_shard(RegionId id, size_t shard_index, const Shard& shard) {
  Region& region = regions_.at(id);
  Shard& stored = region.layout.shards[shard_index];
  for (const Range& rows : region.get_live_rows().get_ranges()) {
    get_disk_space(stored.disk).vacate(stored.get_sectors(rows));
    GYREFS_CHECK(get_disk_space(shard.disk).occupy(shard.get_sectors(rows)));
  }
  stored = shard;
  store_region(region);
  shard_listener_(id, shard);
}

void RegionTable::replace_layout(const RegionLayout& layout, bool is_narrowed) {
  Region& region = regions_.at(layout.id);
  vacate_rows(region.layout, region.get_live_rows().get_ranges());
  set_bytes_lost(layout.id, kWholeRange, false);
  region.layout = layout;
  region.is_narrowed = is_narrowed;
  GYREFS_CHECK(occupy_live_rows(region).ok());
  store_region(region);
  for (const Shard& shard : layout.shards) shard_listener_(layout.id, shard);
}

void RegionTable::pin_copy_target(const Shard& shard, Range rows) {
  get_disk_space(shard.disk).pin(shard.get_sectors(rows));
  history_.record_copy_target(shard.disk, shard.get_sectors(rows));
}

bool RegionTable::set_bytes_lost(RegionId id, Range bytes, bool is_lost) {
  Region& region = regions_.at(id);
  RangeSet& lost_bytes = region.lost_bytes;
  bool is_changed = false;
  for (const Range& part : region.live_bytes.get_ranges(bytes)) {
    if (is_lost ? lost_bytes.contains(part) : !lost_bytes.overlaps(part)) continue;
    is_changed = true;
    // The stored ranges are maximal, so those adjacent to `part` may change too.
    const Range window{part.begin - (part.begin > 0 ? 1 : 0), part.end + 1};
    for (const Range& range : lost_bytes.get_ranges(window)) {
      erase_entry(make_lost_range_key(id, lost_bytes.find_range(range.begin)->end));
    }
    is_lost ? lost_bytes.insert(part) : lost_bytes.erase(part);
    for (const Range& range : lost_bytes.get_ranges(window)) {
      const Range stored = *lost_bytes.find_range(range.begin);
      put_entry(make_lost_range_key(id, stored.end), encode_key_number(stored.begin));
    }
  }
  return is_changed;
}

uint64_t RegionTable::count_lost_bytes() const {
  uint64_t byte_count = 0;
  for (const auto& [id, region] : regions_) byte_count += region.lost_bytes.get_total_length();
  return byte_count;
}

void RegionTable::add_quarantine(const Quarantine& quarantine) {
  if (!quarantines_.insert(quarantine).second) return;
  get_disk_space(quarantine.disk).pin(quarantine.sectors);
  put_entry(make_quarantine_key(quarantine), {});
}

void RegionTable::remove_quarantines(const Quarantine& first, const Quarantine& last) {
  for (auto entry = quarantines_.lower_bound(first); entry != quarantines_.end() && *entry < last;) {
    get_disk_space(entry->disk).unpin(entry->sectors);
    erase_entry(make_quarantine_key(*entry));
    entry = quarantines_.erase(entry);
  }
}

Task<Status> RegionTable::commit() {
  if (!changed_entries_.empty()) co_await objects_.wait_for_space();
  {
    const Mutex::Permit permit = co_await object_.lock();
    ChangeHistory::Changes changes = history_.take_unlogged();
    if (failure_.ok() && (!changed_entries_.empty() || !object_.exists())) {
      storage::Transaction transaction;
      transaction.set_header(object_, encode_table_header(next_region_));
      for (auto& [key, value] : std::exchange(changed_entries_, {})) {
        if (value) {
          transaction.put(object_, key, std::move(*value));
        } else {
          transaction.erase(object_, key);
        }
      }
      failure_ = co_await objects_.apply(std::move(transaction));
      if (!failure_.ok()) {
        environment_.logger.error("region table update failed: {}", failure_.ToString());
        // The next leader salvages the table.
        co_await membership_.leave();
      }
    }
    history_.record_logged(std::move(changes));
  }
  if (GYREFS_GUARD(region_table_durability)) co_await object_.wait_until_durable();
  const TimePoint answer_time = environment_.runtime.get_time();
  if (GYREFS_GUARD(region_table_lease)) co_await membership_.wait_for_lease();
  GYREFS_CHECK_INVARIANT(I7, answer_time < membership_.get_lease_end());
  co_return failure_;
}

bool RegionTable::is_pinned(const Shard& shard, Range rows) const {
  return disks_.at(shard.disk).is_pinned(shard.get_sectors(rows));
}

bool RegionTable::is_safe_copy_target(const Shard& shard, Range rows) const {
  return is_pinned(shard, rows) && history_.is_copy_target_durable(shard.disk, shard.get_sectors(rows));
}

Status RegionTable::occupy_live_rows(const Region& region) {
  for (const Range& rows : region.get_live_rows().get_ranges()) {
    for (const Shard& shard : region.layout.shards) {
      if (!get_disk_space(shard.disk).occupy(shard.get_sectors(rows))) {
        return make_error(EIO, absl::StrCat("region ", region.layout.id,
                                            " claims occupied or nonexistent sectors of disk ", shard.disk));
      }
    }
  }
  return {};
}

void RegionTable::vacate_rows(const RegionLayout& layout, const std::vector<Range>& row_ranges) {
  for (const Range& rows : row_ranges) {
    for (const Shard& shard : layout.shards) get_disk_space(shard.disk).vacate(shard.get_sectors(rows));
  }
}

Status RegionTable::insert_region(Region region) {
  const RegionId id = region.layout.id;
  RETURN_IF_ERROR(occupy_live_rows(region));
  if (region.is_open()) {
    for (const Shard& shard : region.layout.shards) ++open_shard_counts_[shard.disk];
    open_regions_.emplace(region.owner, id);
  }
  regions_.emplace(id, std::move(region));
  return {};
}

void RegionTable::store_region(const Region& region) {
  put_entry(make_region_key(region.layout.id), encode_region_record(region));
}

void RegionTable::delete_region_if_dead(const Region& region) {
  if (region.is_open() || !region.live_bytes.is_empty()) return;
  const RegionId id = region.layout.id;
  erase_entry(make_region_key(id));
  regions_.erase(id);
}

void RegionTable::put_entry(std::string key, std::string value) {
  changed_entries_[std::move(key)] = std::move(value);
}

void RegionTable::erase_entry(std::string key) { changed_entries_[std::move(key)] = std::nullopt; }

}  // namespace gyrefs::space
