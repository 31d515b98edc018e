#include "space/repair/row_repairer.h"

#include "base/invariant.h"

namespace gyrefs::space {
namespace {

Task<> read_shard(block::BlockClient& blocks, RowBatch& batch, size_t shard_index) {
  const Shard& shard = batch.layout.shards[shard_index];
  const Range sectors = shard.get_sectors(batch.rows);
  Result<Buffer> data = co_await blocks.read_sectors(shard.disk, sectors.begin, sectors.get_length(), false);
  if (data.ok()) batch.shards[shard_index] = *std::move(data);
}

}  // namespace

Task<> read_shards(Runtime& runtime, block::BlockClient& blocks, RowBatch& batch, ShardSet shards) {
  std::vector<Task<>> reads;
  for (size_t index = 0; index < batch.shards.size(); ++index) {
    if (shards[index]) reads.push_back(read_shard(blocks, batch, index));
  }
  return run_all(runtime, std::move(reads));
}

RowRepairer::RowRepairer(const Environment& environment, cluster::Membership& membership, RegionTable& table)
    : environment_(environment),
      membership_(membership),
      table_(table),
      blocks_(environment, membership.get_rpc_client()),
      tasks_(environment.tasks) {}

Task<RepairResult> RowRepairer::repair_rows(RegionId id, Range rows, ShardSet suspects,
                                            std::optional<std::pair<size_t, Shard>> move_target) {
  Runtime& runtime = environment_.runtime;
  RepairResult result;
  while (const Region* region = table_.find_region(id)) {
    // The layout is read for each batch, because a shard that has moved no longer owns its old sectors.
    RegionLayout layout = region->layout;
    const std::optional<Range> next_bytes = region->live_bytes.find_next_range(layout.get_bytes(rows).begin);
    if (!next_bytes) break;
    rows.begin = std::max(rows.begin, layout.get_rows(*next_bytes).begin);
    if (rows.is_empty()) break;
    const Range window = rows.intersect({rows.begin, rows.begin + kRowsPerBatch});
    const Range batch_rows = *region->get_live_rows(window).find_next_range(0);
    rows.begin = batch_rows.end;

    const TimePoint start_time = runtime.get_time();
    if (move_target) {
      const auto& [index, target] = *move_target;
      GYREFS_CHECK_INVARIANT(I3, table_.is_safe_copy_target(target, batch_rows));
      co_await copy_rows(std::exchange(layout.shards[index], target), target, batch_rows);
      // Rows that were freed during the copy may belong to another region now.
      region = table_.find_region(id);
      if (region == nullptr) break;
      if (!region->get_live_rows(batch_rows).contains(batch_rows)) {
        rows.begin = batch_rows.begin;
        continue;
      }
    }
    co_await repair_batch({layout, batch_rows, BufferList(layout.shards.size())}, suspects, result);
    co_await throttle_copy(runtime, table_, start_time);
  }
  co_return result;
}

Task<> RowRepairer::copy_rows(Shard source, Shard target, Range rows) {
  if (!membership_.get_view().disks[source.disk].is_up()) co_return;
  Result<Buffer> data =
      co_await blocks_.read_sectors(source.disk, source.get_sectors(rows).begin, rows.get_length(), false);
  if (!data.ok()) co_return;
  const Range sectors = target.get_sectors(rows);
  if ((co_await blocks_.write_sectors(target.disk, sectors.begin, *std::move(data))).ok()) co_return;
  table_.get_disk_space(target.disk).pin(sectors);
  unpin_after_failed_write(target.disk, sectors);
}

Task<> RowRepairer::repair_batch(RowBatch batch, ShardSet suspects, RepairResult& result) {
  Runtime& runtime = environment_.runtime;
  const RegionLayout& layout = batch.layout;
  const uint64_t size = batch.rows.get_length() * kSectorSize * layout.shards.size();
  ShardSet up_shards;
  ShardSet healthy_shards;
  for (size_t index = 0; const Shard& shard : layout.shards) {
    healthy_shards[index] = membership_.get_view().disks[shard.disk].health == DiskHealth::kHealthy;
    up_shards[index++] = membership_.get_view().disks[shard.disk].is_up();
    if (GYREFS_GUARD(repair_pin)) table_.get_disk_space(shard.disk).pin(shard.get_sectors(batch.rows));
  }
  co_await read_shards(runtime, blocks_, batch, suspects & up_shards);
  result.unfinished_shards |= suspects & ~batch.get_present_shards();
  result.verified_sector_count += batch.get_present_shards().count() * batch.rows.get_length();
  const auto invalid_rows = co_await run_codec(runtime, size, [batch] { return find_invalid_rows(batch); });

  const Region* region = table_.find_region(layout.id);
  const bool has_lost_rows = region != nullptr && region->lost_bytes.overlaps(layout.get_bytes(batch.rows));
  ShardSet failed_shards;
  bool has_loss_changed = false;
  if (!std::ranges::all_of(invalid_rows, &RangeSet::is_empty) || has_lost_rows) {
    RebuiltRows rebuilt;
    for (const ShardSet sources : {healthy_shards, up_shards & ~healthy_shards}) {
      co_await read_shards(runtime, blocks_, batch, ~suspects & sources);
      rebuilt = co_await run_codec(runtime, size, [batch] { return rebuild_rows(batch); });
      if (rebuilt.unrecovered_rows.is_empty() || up_shards == healthy_shards) break;
    }
    failed_shards = co_await write_rebuilt_rows(batch, rebuilt, result);
    result.unfinished_shards |= suspects & (rebuilt.unrecovered_rows.is_empty() ? failed_shards : suspects);
    has_loss_changed = update_lost_bytes(batch, rebuilt);
  }
  for (size_t index = 0; const Shard& shard : layout.shards) {
    if (!GYREFS_GUARD(repair_pin)) break;
    if (failed_shards[index++]) {
      unpin_after_failed_write(shard.disk, shard.get_sectors(batch.rows));
    } else {
      table_.get_disk_space(shard.disk).unpin(shard.get_sectors(batch.rows));
    }
  }
  // A failure is permanent, and every later request reports it.
  if (has_loss_changed) (co_await table_.commit()).IgnoreError();
}

bool RowRepairer::update_lost_bytes(const RowBatch& batch, const RebuiltRows& rebuilt) {
  const RegionLayout& layout = batch.layout;
  if (!table_.has_rows_of(layout)) return false;
  bool is_changed = false;
  for (const Range& rows : rebuilt.lost_rows.get_ranges()) {
    is_changed |= table_.set_bytes_lost(layout.id, layout.get_bytes(rows), true);
  }
  if (is_changed) {
    loss_log_.add_error(fmt::format("region {} has rows that cannot be recovered", layout.id));
  }
  // Only enough valid sectors end a loss. An invalid sector that has become unreachable does not.
  if (batch.get_present_shards().count() < layout.data_shard_count) return is_changed;
  for (const Range& rows : rebuilt.unrecovered_rows.get_gaps(batch.rows)) {
    is_changed |= table_.set_bytes_lost(layout.id, layout.get_bytes(rows), false);
  }
  return is_changed;
}

Task<ShardSet> RowRepairer::write_rebuilt_rows(const RowBatch& batch, const RebuiltRows& rebuilt,
                                               RepairResult& result) {
  std::vector<Task<Status>> writes;
  std::vector<std::pair<size_t, uint64_t>> shards_and_row_counts;
  for (size_t index = 0; index < batch.shards.size(); ++index) {
    const Shard& shard = batch.layout.shards[index];
    for (const Range& rows : rebuilt.rebuilt_rows[index].get_ranges()) {
      const Buffer sectors = rebuilt.shards[index].get_slice((rows.begin - batch.rows.begin) * kSectorSize,
                                                             rows.get_length() * kSectorSize);
      GYREFS_CHECK_INVARIANT(I3, table_.is_pinned(shard, rows));
      writes.push_back(blocks_.write_sectors(shard.disk, shard.get_sectors(rows).begin, sectors));
      shards_and_row_counts.emplace_back(index, rows.get_length());
    }
  }
  const std::vector<Status> statuses = co_await collect_all(environment_.runtime, std::move(writes));
  ShardSet failed_shards;
  for (size_t index = 0; const auto& [shard_index, row_count] : shards_and_row_counts) {
    if (statuses[index++].ok()) {
      result.repaired_sector_count += row_count;
      repaired_bytes_ += row_count * kSectorSize;
      environment_.count_event("probe_space_sectors_rebuilt");
    } else {
      failed_shards.set(shard_index);
    }
  }
  co_return failed_shards;
}

void RowRepairer::unpin_after_failed_write(DiskId disk, Range sectors) {
  environment_.count_event("probe_space_repair_write_failed");
  tasks_.spawn(unpin_after_drain(blocks_, table_, disk, sectors));
}

}  // namespace gyrefs::space
