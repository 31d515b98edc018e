#include "space/server/record_recovery.h"

#include "base/guard.h"
#include "base/key_encoding.h"
#include "base/timeouts.h"
#include "cluster/damage_reporting.h"
#include "runtime/backoff.h"
#include "space/server/table_salvage.h"

namespace gyrefs::space {
namespace {

constexpr uint64_t kSampledRowCount = 8;
constexpr int kDiskAttemptCount = 10;
constexpr size_t kRecoveryStepCount = 1024;

// Returns the lowest region id that has a record or live range at or above `key`.
RegionId get_first_region_from(const std::string& key) {
  if (key < make_table_key(TablePrefix::kRegion)) return 1;
  if (TablePrefix{key[0]} != TablePrefix::kRegion) return kInfinity;
  return get_key_number(key + std::string(sizeof(RegionId), '\0'), 0);
}

// Returns kSampledRowCount evenly spaced rows that any of `shards` has, or all of them.
std::set<uint64_t> select_sampled_rows(const std::vector<SampledShard>& shards) {
  RangeSet rows;
  for (const SampledShard& shard : shards) {
    for (const Range& range : shard.allocated_rows.get_ranges()) rows.insert(range);
  }
  std::set<uint64_t> sampled_rows;
  for (uint64_t index = 0; index < kSampledRowCount && !rows.is_empty(); ++index) {
    const uint64_t row = index * rows.get_end() / kSampledRowCount;
    sampled_rows.insert(std::max(row, rows.find_next_range(row).value_or(Range()).begin));
  }
  return sampled_rows;
}

// Returns the rows that k of the shards of `layout` have, or all that are listed. A disk that has missed
// trims has others too.
RangeSet find_stored_rows(const RegionLayout& layout, const std::vector<SampledShard>& shards) {
  // The rows that more than `index` shards have.
  std::vector<RangeSet> rows_by_count;
  for (const SampledShard& shard : shards) {
    if (!layout.has_shard(shard.disk, shard.version)) continue;
    if (rows_by_count.size() < layout.data_shard_count) rows_by_count.emplace_back();
    for (const Range& range : shard.allocated_rows.get_ranges({0, layout.row_count})) {
      for (size_t index = rows_by_count.size() - 1; index > 0; --index) {
        for (const Range& part : rows_by_count[index - 1].get_ranges(range))
          rows_by_count[index].insert(part);
      }
      rows_by_count.front().insert(range);
    }
  }
  return rows_by_count.empty() ? RangeSet() : rows_by_count.back();
}

}  // namespace

RecordRecovery::RecordRecovery(const Environment& environment, cluster::Membership& membership,
                               storage::ObjectStore& objects, storage::Object& object, Shard absent_shard)
    : environment_(environment),
      view_(membership.get_view()),
      objects_(objects),
      object_(object),
      absent_shard_(absent_shard),
      policy_(environment.config, view_.disk_table),
      blocks_(environment, membership.get_rpc_client()) {}

Task<Status> RecordRecovery::run() {
  for (const storage::LostKeyRange& keys : storage::LostKeys(object_.get_lost_keys()))
    CO_RETURN_IF_ERROR(co_await recover_key_range(keys));
  co_return Status();
}

Task<Status> RecordRecovery::recover_key_range(storage::LostKeyRange keys) {
  const auto is_lost = [&](RegionId id) {
    const std::string key = make_table_key(TablePrefix::kRegion, {id});
    return id != kInfinity && keys.overlaps(key, make_table_end_key(key));
  };
  for (RegionId cursor = get_first_region_from(keys.begin); is_lost(cursor);) {
    std::vector<Task<std::vector<block::ShardRows>>> calls;
    calls.reserve(view_.disks.size());
    for (DiskId disk = 0; disk < view_.disks.size(); ++disk) calls.push_back(list_shards(disk, cursor));
    // Merges one page of each disk, up to the lowest id at which a page ends.
    std::map<RegionId, std::vector<SampledShard>> regions;
    cursor = kInfinity;
    for (DiskId disk = 0; auto& page : co_await collect_all(environment_.runtime, std::move(calls))) {
      if (!page.empty()) cursor = std::min(cursor, page.back().id.region + 1);
      for (block::ShardRows& shard : page)
        regions[shard.id.region].push_back({disk, shard.id.version, std::move(shard.rows)});
      ++disk;
    }
    for (auto& [id, shards] : regions) {
      if (id < cursor && is_lost(id)) CO_RETURN_IF_ERROR(co_await recover_region(id, std::move(shards)));
    }
  }
  co_return Status();
}

Task<Status> RecordRecovery::recover_region(RegionId id, std::vector<SampledShard> shards) {
  CO_ASSIGN_OR_RETURN(const std::vector<storage::ObjectEntry> entries, co_await read_entries(id));
  Region region;
  for (const storage::ObjectEntry& entry : entries)
    parse_region_entry(entry, view_.disks.size(), region).IgnoreError();
  if (region.layout.id == 0) {
    std::optional<RegionLayout> layout = co_await recover_layout(id, shards);
    environment_.count_event(layout ? "probe_space_record_recovered" : "probe_space_record_unrecoverable");
    if (!layout) co_return Status();
    region.layout = *std::move(layout);
    region.stripe_class = policy_.find_class(region.layout.data_shard_count);
    // The compactor clears this unless the full shape of the class is better.
    region.is_narrowed = true;
  }
  const RegionLayout& layout = region.layout;
  for (const Range& rows : find_stored_rows(layout, shards).get_ranges()) {
    const Range span = layout.get_bytes(rows);
    for (const Range& bytes : layout.packing ? layout.packing->get_ranges(span) : std::vector{span})
      region.live_bytes.insert(bytes);
  }
  co_return co_await replace_entries(region, entries);
}

Task<Result<std::vector<storage::ObjectEntry>>> RecordRecovery::read_entries(RegionId id) {
  const std::string key = make_table_key(TablePrefix::kRegion, {id});
  const Mutex::Permit permit = co_await object_.lock();
  co_return co_await object_.scan(key, make_table_end_key(key), std::numeric_limits<size_t>::max());
}

Task<Status> RecordRecovery::replace_entries(const Region& region,
                                             const std::vector<storage::ObjectEntry>& old_entries) {
  const RegionId id = region.layout.id;
  std::map<std::string, std::optional<std::string>> changes;
  for (const storage::ObjectEntry& entry : old_entries) changes[entry.key] = std::nullopt;
  changes[make_table_key(TablePrefix::kRegion, {id})] = encode_region_record(region);
  for (const Range& bytes : region.live_bytes.get_ranges())
    changes[make_table_key(TablePrefix::kRegion, {id, bytes.end})] = encode_key_number(bytes.begin);
  for (auto change = changes.begin(); change != changes.end(); co_await environment_.runtime.sleep_for(1us)) {
    co_await objects_.wait_for_space();
    const Mutex::Permit permit = co_await object_.lock();
    storage::Transaction transaction;
    transaction.allow_overdraft();
    for (size_t count = 0; count < kRecoveryStepCount && change != changes.end(); ++count, ++change) {
      const auto& [key, value] = *change;
      value ? transaction.put(object_, key, *value) : transaction.erase(object_, key);
    }
    CO_RETURN_IF_ERROR(co_await objects_.apply(std::move(transaction)));
  }
  co_return Status();
}

bool RecordRecovery::can_skip_absent_disks() {
  const TimePoint now = environment_.runtime.get_time();
  if (!cluster::is_repair_running(view_)) {
    skip_time_ = TimePoint::max();
    return !GYREFS_GUARD(salvage_needs_all_disks);
  }
  // A block server that has answered the repair may have no lease yet.
  skip_time_ = std::min(skip_time_, now + LeaseTiming(environment_.config).disk_down_timeout);
  return now >= skip_time_;
}

template <typename T>
Task<Result<T>> RecordRecovery::call_disk(DiskId disk, std::function<Task<Result<T>>()> call) {
  Backoff backoff(environment_.runtime, kPeerRetry);
  for (int failure_count = 0;; co_await backoff.wait_for_retry()) {
    Result<T> result = make_error(ClusterError::kUnreachable, fmt::format("disk {} is not up", disk));
    if (view_.disk_table.entries[disk].phase == DiskPhase::kRemoved) co_return result;
    if (view_.disks[disk].is_up()) result = co_await call();
    const bool is_absent = has_error(result, ClusterError::kUnreachable) ||
                           has_error(result, ClusterError::kUnavailable) || has_error(result, ETIMEDOUT);
    if (result.ok() || (is_absent ? can_skip_absent_disks() : ++failure_count == kDiskAttemptCount))
      co_return result;
    if (!view_.disks[disk].is_up() && !std::exchange(has_logged_wait_, true))
      environment_.logger.error("{}", kSalvageWaitMessage);
  }
}

Task<std::vector<block::ShardRows>> RecordRecovery::list_shards(DiskId disk, RegionId first_region) {
  Result<block::ShardList> list = co_await call_disk<block::ShardList>(
      disk, [&] { return blocks_.list_shards(disk, {first_region, 0}); });
  if (!list.ok() || !list->is_complete) co_return {};
  free_sector_counts_[disk] = list->free_sector_count;
  co_return std::move(list->shards);
}

Task<> RecordRecovery::read_sector(RegionId id, SampledShard& shard, uint64_t row) {
  const Result<Buffer> sector = co_await call_disk<Buffer>(
      shard.disk, [&] { return blocks_.read_rows(shard.disk, {id, shard.version}, {row, row + 1}, false); });
  if (sector.ok()) shard.sectors[row] = *sector;
}

Task<std::optional<RegionLayout>> RecordRecovery::recover_layout(RegionId id,
                                                                 std::vector<SampledShard> shards) {
  std::ranges::sort(shards, {}, &SampledShard::version);
  std::vector<Task<>> reads;
  for (const uint64_t row : select_sampled_rows(shards)) {
    for (SampledShard& shard : shards) reads.push_back(read_sector(id, shard, row));
  }
  co_await run_all(environment_.runtime, std::move(reads));
  const uint32_t fault_tolerance = environment_.config.fault_tolerance;
  const bool allows_replication = environment_.config.max_data_shards == 1;
  const std::optional<InferredLayout> inferred = co_await run_on_worker(
      environment_.runtime, [=] { return infer_layout(id, shards, fault_tolerance, allows_replication); });
  if (!inferred) co_return std::nullopt;

  const StripeShape shape = complete_shape(*inferred, shards);
  RegionLayout layout{id, 0, shape.data_shard_count, inferred->checksum_seed,
                      std::vector<Shard>(shape.get_width(), absent_shard_)};
  std::vector<DiskId> used_disks;
  std::vector<Shard*> absent_shards;
  for (size_t index = 0; index < layout.shards.size(); ++index) {
    Shard& shard = layout.shards[index];
    const std::optional<size_t> position =
        index < inferred->shards.size() ? inferred->shards[index] : std::nullopt;
    // The old copy of a shard that has moved may be in a failure group that has all its shards.
    if (position && can_add_disk(shape, used_disks, shards[*position].disk)) {
      shard.disk = used_disks.emplace_back(shards[*position].disk);
      shard.version = shards[*position].version;
      layout.row_count = std::max(layout.row_count, shards[*position].allocated_rows.get_end());
    } else {
      absent_shards.push_back(&shard);
    }
  }
  for (Shard* shard : absent_shards) {
    const std::optional<DiskId> disk = select_spare_disk(shape, used_disks);
    if (!disk) co_return std::nullopt;
    shard->disk = used_disks.emplace_back(*disk);
  }
  co_return layout;
}

StripeShape RecordRecovery::complete_shape(const InferredLayout& inferred,
                                           const std::vector<SampledShard>& shards) const {
  const uint32_t data_shard_count = inferred.data_shard_count;
  const StripeShape shape{data_shard_count, static_cast<uint32_t>(inferred.shards.size()) - data_shard_count};
  const uint32_t fault_tolerance = environment_.config.fault_tolerance;
  const StripeShape paired_shape{data_shard_count, kMaxShardsPerGroup * fault_tolerance};
  const GroupSpace space(list_failure_groups(view_.disk_table), fault_tolerance, [&](DiskId disk) {
    return view_.disk_table.entries[disk].phase == DiskPhase::kRemoved ? 0 : 1;
  });
  if (space.get_max_width(paired_shape) < paired_shape.get_width()) return shape;
  if (space.get_max_width(shape) < shape.get_width()) return paired_shape;
  std::vector<DiskId> used_disks;
  for (const std::optional<size_t>& position : inferred.shards) {
    if (!position) continue;
    if (!can_add_disk(shape, used_disks, shards[*position].disk)) return paired_shape;
    used_disks.push_back(shards[*position].disk);
  }
  return shape;
}

bool RecordRecovery::can_add_disk(StripeShape shape, const std::vector<DiskId>& used_disks,
                                  DiskId disk) const {
  const std::vector<DiskEntry>& entries = view_.disk_table.entries;
  const size_t shard_count = std::ranges::count_if(
      used_disks, [&](DiskId other) { return entries[other].failure_group == entries[disk].failure_group; });
  return shard_count < get_max_shards_per_group(shape, environment_.config.fault_tolerance) &&
         std::ranges::count(used_disks, disk) == 0;
}

std::optional<DiskId> RecordRecovery::select_spare_disk(StripeShape shape,
                                                        const std::vector<DiskId>& used_disks) const {
  std::optional<DiskId> best;
  for (DiskId disk = 0; disk < view_.disks.size(); ++disk) {
    if (view_.disk_table.entries[disk].phase == DiskPhase::kRemoved || !can_add_disk(shape, used_disks, disk))
      continue;
    if (!best || free_sector_counts_[disk] > free_sector_counts_[*best]) best = disk;
  }
  return best;
}

}  // namespace gyrefs::space
