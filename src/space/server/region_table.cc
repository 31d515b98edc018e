#include "space/server/region_table.h"

#include "base/invariant.h"
#include "base/key_encoding.h"

namespace gyrefs::space {
namespace {

constexpr size_t kListStepCount = 1024;
// A new leader reads the pages of this many regions at a time.
constexpr size_t kPrefetchedRegionCount = 128;

TablePrefix get_index_prefix(RegionIndex index) {
  constexpr std::array kPrefixes{TablePrefix::kRegion, TablePrefix::kOpenIndex, TablePrefix::kNarrowedIndex,
                                 TablePrefix::kLostRange};
  return kPrefixes.at(static_cast<size_t>(index));
}

}  // namespace

Task<Result<std::unique_ptr<RegionTable>>> RegionTable::open(Environment environment,
                                                             cluster::Membership& membership,
                                                             storage::ObjectStore& objects,
                                                             storage::Object& object) {
  CO_ASSIGN_OR_RETURN(proto::SpaceTableHeader header,
                      object.exists() ? parse_table_header(object.get_header()) : make_empty_table_header());
  if (!object.exists()) header.set_table_id(environment.runtime.get_random_number());
  auto table = std::make_unique<RegionTable>(environment, membership, objects, object, std::move(header));
  if (!object.exists()) table->object_.mark_changed();
  CO_RETURN_IF_ERROR(co_await table->object_.visit_entries(
      make_table_key(TablePrefix::kDiskCounter),
      std::bind_front(&RegionCounters::load_disk_counter, &table->counters_)));
  if (!table->header_.has_dead_grades()) CO_RETURN_IF_ERROR(co_await table->reset_indexes());
  if (!table->header_.has_indexes()) CO_RETURN_IF_ERROR(co_await table->build_indexes());
  CO_RETURN_IF_ERROR(co_await table->visit_regions(
      RegionIndex::kOpen, 0, std::bind_front(&RegionTable::add_open_region, table.get())));
  // Only a table that has lost changes has open regions of a recovered owner.
  for (const auto& [key, region] : OpenRegions(table->open_regions_)) {
    if (membership.get_view().get_state(key.first) == cluster::MemberState::kRecovered)
      table->close_region(region);
  }
  CO_RETURN_IF_ERROR(co_await table->commit());
  co_return table;
}

RegionTable::RegionTable(const Environment& environment, cluster::Membership& membership,
                         storage::ObjectStore& objects, storage::Object& object,
                         proto::SpaceTableHeader header)
    : environment_(environment),
      view_(membership.get_view()),
      leader_(membership.get_incarnation()),
      header_(std::move(header)),
      object_(environment, membership, objects, object, [this] { return prepare_transaction(); }),
      cache_(view_, object_, environment.config.page_cache_size),
      trims_(object_) {
  counters_.load_totals(header_);
}

Task<Result<RegionHandle>> RegionTable::load_region(RegionId id) {
  co_await object_.wait_for_buffer_space();
  if (id >= header_.next_region()) co_return nullptr;
  const bool may_have_lost_bytes = get_totals().lost_bytes > 0 || !header_.has_indexes();
  CO_ASSIGN_OR_RETURN(RegionHandle region, co_await cache_.load_region(id, may_have_lost_bytes));
  co_return region;
}

Task<Result<std::vector<RegionId>>> RegionTable::list_regions(RegionIndex index, RegionId after,
                                                              size_t max_count) {
  return list_ids(make_table_key(get_index_prefix(index)), after, max_count);
}

Task<Result<std::vector<RegionId>>> RegionTable::list_regions_on(DiskId disk, RegionId after,
                                                                 size_t max_count) {
  return list_ids(make_table_key(TablePrefix::kDiskIndex, {disk}), after, max_count);
}

Task<Result<std::vector<RegionId>>> RegionTable::list_regions_of_grade(uint32_t dead_grade, RegionId after,
                                                                       size_t max_count) {
  return list_ids(make_table_key(TablePrefix::kSparseIndex, {dead_grade}), after, max_count);
}

std::vector<RegionHandle> RegionTable::get_regions_of(Incarnation owner, RegionId last_region) const {
  std::vector<RegionHandle> regions;
  for (auto entry = open_regions_.upper_bound({owner, last_region});
       entry != open_regions_.end() && entry->first.first == owner; ++entry) {
    regions.push_back(entry->second);
  }
  return regions;
}

RegionHandle RegionTable::create_region(RegionLayout layout, Incarnation owner, bool is_narrowed,
                                        StripeClass stripe_class) {
  layout.id = std::max(header_.next_region(), get_first_table_number(leader_));
  header_.set_next_region(layout.id + 1);
  layout.checksum_seed = environment_.runtime.get_random_number();
  for (Shard& shard : layout.shards) shard.version = kFirstShardVersion;
  RegionHandle handle = cache_.insert_region({.layout = std::move(layout),
                                              .owner = owner,
                                              .is_narrowed = is_narrowed,
                                              .stripe_class = stripe_class});
  Region& region = cache_.start_change(handle);
  region.live_row_count = region.layout.get_rows({0, region.layout.get_size()}).get_length();
  update_ranges(TablePrefix::kRegion, region.layout.id, region.live_bytes, {0, region.layout.get_size()},
                true);
  store_record(region);
  index_region(region);
  cache_.finish_change(region);
  add_open_region(handle);
  return handle;
}

void RegionTable::free_bytes(const RegionHandle& region, std::span<const Range> ranges) {
  const auto is_live = [&](const Range& bytes) { return region->live_bytes.overlaps(bytes); };
  if (std::ranges::none_of(ranges, is_live)) return;
  update_region(region, [&](Region& changed) {
    const RegionId id = changed.layout.id;
    RangeSet dead_rows;
    for (const Range& bytes : ranges) {
      for (const Range& lost : changed.lost_bytes.get_ranges(bytes)) {
        update_ranges(TablePrefix::kLostRange, id, changed.lost_bytes, lost, false);
      }
      for (const Range& freed : changed.live_bytes.get_ranges(bytes)) {
        update_ranges(TablePrefix::kRegion, id, changed.live_bytes, freed, false);
        const Range rows = changed.layout.get_rows(freed);
        for (const Range& gap : changed.get_live_rows(rows).get_gaps(rows)) dead_rows.insert(gap);
      }
    }
    changed.live_row_count -= dead_rows.get_total_length();
    for (const Range& rows : dead_rows.get_ranges()) trim_rows(changed, rows);
    for (const RetainedShard& shard : std::vector(changed.layout.retained_shards)) {
      if (changed.select_live_rows(shard.rows).is_empty()) erase_retained_shard(changed, shard);
    }
  });
  changed_.notify_all();
}

void RegionTable::keep_bytes(const RegionHandle& region, const RangeSet& kept_bytes) {
  free_bytes(region, kept_bytes.get_gaps(kWholeRange));
}

void RegionTable::close_region(const RegionHandle& region) {
  if (!region->is_open()) return;
  const auto key = std::pair(region->owner, region->layout.id);
  for (const Shard& shard : region->layout.shards) --open_shard_counts_[shard.disk];
  update_region(region, [&](Region& changed) {
    changed.owner = kNoIncarnation;
    store_record(changed);
  });
  for (const Shard& shard : region->layout.shards) shard_listener_(region->layout.id, shard);
  open_regions_.erase(key);
  changed_.notify_all();
}

void RegionTable::set_narrowed(const RegionHandle& region, bool is_narrowed) {
  update_region(region, [&](Region& changed) {
    changed.is_narrowed = is_narrowed;
    store_record(changed);
  });
}

void RegionTable::set_verified_boot_ids(const RegionHandle& region,
                                        const std::map<size_t, uint64_t>& boot_ids) {
  update_region(region, [&](Region& changed) {
    for (const auto& [shard_index, boot_id] : boot_ids) {
      changed.layout.shards.at(shard_index).verified_boot_id = boot_id;
      shard_listener_(changed.layout.id, changed.layout.shards[shard_index]);
    }
    store_record(changed);
  });
}

void RegionTable::request_verification(const RegionHandle& region) {
  update_region(region, [&](Region& changed) {
    for (Shard& shard : changed.layout.shards) shard.verified_boot_id = kUnverifiedBootId;
    ++changed.verification_request_count;
    store_record(changed);
  });
}

bool RegionTable::set_bytes_lost(const RegionHandle& region, Range bytes, bool is_lost) {
  std::vector<Range> parts = (is_lost ? region->live_bytes : region->lost_bytes).get_ranges(bytes);
  if (is_lost) std::erase_if(parts, [&](const Range& part) { return region->lost_bytes.contains(part); });
  if (parts.empty()) return false;
  update_region(region, [&](Region& changed) {
    for (const Range& part : parts) {
      update_ranges(TablePrefix::kLostRange, changed.layout.id, changed.lost_bytes, part, is_lost);
    }
  });
  return true;
}

Task<Status> RegionTable::reset_indexes() {
  CO_RETURN_IF_ERROR(co_await erase_entries(TablePrefix::kDiskCounter));
  CO_RETURN_IF_ERROR(co_await erase_entries(TablePrefix::kSparseIndex));
  // The header changes last, so the next leader repeats an unfinished reset.
  counters_ = {};
  header_.clear_has_indexes();
  header_.clear_last_indexed_region();
  header_.set_has_dead_grades(true);
  object_.mark_changed();
  co_return Status();
}

Task<Status> RegionTable::erase_entries(TablePrefix prefix) {
  return object_.visit_entries(make_table_key(prefix), [this](const storage::ObjectEntry& entry) {
    object_.erase_entry(entry.key);
    return Status();
  });
}

Task<Status> RegionTable::build_indexes() {
  CO_RETURN_IF_ERROR(co_await visit_regions(RegionIndex::kAll, header_.last_indexed_region(),
                                            [&](const RegionHandle& region) {
                                              index_region(*region);
                                              header_.set_last_indexed_region(region->layout.id);
                                              environment_.count_event("probe_space_region_indexed");
                                            }));
  // Every block server has restarted since, so no write of format 1 is in flight.
  CO_RETURN_IF_ERROR(co_await erase_entries(TablePrefix::kQuarantine));
  header_.clear_last_indexed_region();
  header_.set_has_indexes(true);
  object_.mark_changed();
  co_return Status();
}

Task<Status> RegionTable::visit_regions(RegionIndex index, RegionId after,
                                        std::function<void(const RegionHandle&)> visit) {
  for (;;) {
    CO_ASSIGN_OR_RETURN(const std::vector<RegionId> ids,
                        co_await list_regions(index, after, kPrefetchedRegionCount));
    std::vector<std::string> prefixes;
    prefixes.reserve(ids.size());
    for (const RegionId id : ids) prefixes.push_back(make_table_key(TablePrefix::kRegion, {id}));
    if (!ids.empty() && GYREFS_GUARD(open_region_prefetch))
      co_await object_.prefetch_entries(std::move(prefixes));
    for (const RegionId id : ids) {
      CO_ASSIGN_OR_RETURN(const RegionHandle region, co_await load_region(id));
      if (region == nullptr || (index == RegionIndex::kOpen && !region->is_open()))
        co_return record_damage(make_malformed_entry_error(make_table_key(get_index_prefix(index), {id})));
      visit(region);
    }
    if (ids.size() < kPrefetchedRegionCount) co_return Status();
    after = ids.back();
  }
}

Task<Result<std::vector<RegionId>>> RegionTable::list_ids(std::string prefix, RegionId after,
                                                          size_t max_count) {
  std::vector<RegionId> ids;
  while (ids.size() < max_count && after < kInfinity) {
    // An id may have many entries. Each step skips those of the last id that the previous step has not read.
    const size_t step_count = std::min(kListStepCount, max_count - ids.size());
    CO_ASSIGN_OR_RETURN(const auto entries, co_await object_.scan(prefix + encode_key_number(after + 1),
                                                                  make_table_end_key(prefix), step_count));
    for (const storage::ObjectEntry& entry : entries) {
      if (entry.key.size() < prefix.size() + sizeof(RegionId))
        co_return record_damage(make_malformed_entry_error(entry.key));
      const RegionId id = decode_key_number(entry.key, prefix.size());
      if (std::exchange(after, id) != id) ids.push_back(id);
    }
    if (entries.size() < step_count) break;
  }
  co_return ids;
}

std::string RegionTable::prepare_transaction() {
  for (auto& [key, value] : counters_.take_changed_entries()) object_.set_entry(key, std::move(value));
  counters_.store_totals(header_);
  cache_.release_changed_regions();
  return header_.SerializeAsString();
}

void RegionTable::update_region(const RegionHandle& handle, absl::FunctionRef<void(Region&)> change) {
  if (handle->is_deleted) return;
  Region& region = cache_.start_change(handle);
  const std::vector<std::string> old_keys = list_index_keys(region);
  counters_.subtract_region(region);
  change(region);
  region.is_deleted = !region.is_open() && region.live_bytes.is_empty();
  if (region.is_deleted) object_.erase_entry(make_table_key(TablePrefix::kRegion, {region.layout.id}));
  counters_.add_region(region);
  const std::vector<std::string> new_keys = list_index_keys(region);
  for (const std::string& key : old_keys) {
    if (!std::ranges::binary_search(new_keys, key)) object_.erase_entry(key);
  }
  for (const std::string& key : new_keys) {
    if (!std::ranges::binary_search(old_keys, key)) object_.set_entry(key, "");
  }
  cache_.finish_change(region);
}

void RegionTable::index_region(const Region& region) {
  for (std::string& key : list_index_keys(region)) object_.set_entry(std::move(key), "");
  counters_.add_region(region);
}

void RegionTable::add_open_region(const RegionHandle& region) {
  for (const Shard& shard : region->layout.shards) ++open_shard_counts_[shard.disk];
  open_regions_.emplace(std::pair(region->owner, region->layout.id), region);
}

void RegionTable::store_record(const Region& region) {
  object_.set_entry(make_table_key(TablePrefix::kRegion, {region.layout.id}), encode_region_record(region));
}

void RegionTable::update_ranges(TablePrefix prefix, RegionId id, RangeSet& ranges, Range part,
                                bool is_inserted) {
  // The stored ranges are maximal, so those adjacent to `part` may change too.
  const Range window{part.begin - (part.begin > 0 ? 1 : 0), part.end + 1};
  for (const Range& range : ranges.get_ranges(window)) {
    object_.erase_entry(make_table_key(prefix, {id, ranges.find_range(range.begin)->end}));
  }
  is_inserted ? ranges.insert(part) : ranges.erase(part);
  for (const Range& range : ranges.get_ranges(window)) {
    const Range stored = *ranges.find_range(range.begin);
    object_.set_entry(make_table_key(prefix, {id, stored.end}), encode_key_number(stored.begin));
  }
}

void RegionTable::trim_rows(const Region& region, Range rows) {
  RegionMove* const move = region.is_moving ? moves_.at(region.layout.id) : nullptr;
  for (const Shard& shard : region.layout.shards) {
    const PendingTrim trim{shard.disk, {region.layout.id, shard.version}, rows};
    if (move == nullptr) {
      trims_.add_trim(trim);
    } else {
      trims_.add_suspended_trim(move->suspended_trims_.emplace_back(trim));
    }
  }
  if (move != nullptr)
    move->source_hold_.set_sector_count(move->source_hold_.get_sector_count() + rows.get_length());
}

}  // namespace gyrefs::space
