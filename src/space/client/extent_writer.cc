#include "space/client/extent_writer.h"

#include "base/invariant.h"

namespace gyrefs::space {
namespace {

// A shard write is an outlier if it takes this multiple of the median of its piece, plus the margin.
constexpr int kOutlierFactor = 4;
constexpr Duration kOutlierMargin = 2ms;
// The last shard write has stalled if it takes kOutlierFactor times as long as all others, plus this margin.
constexpr Duration kStallMargin = 100ms;

// The allocations of one write, by offset in its data.
using Pieces = std::map<uint64_t, Allocation>;

std::vector<Extent> detach_extents(Pieces& pieces) {
  std::vector<Extent> extents;
  for (auto& [offset, allocation] : pieces) {
    OpenRegion& region = allocation.get_region();
    const Range rows = region.layout.get_rows(allocation.get_bytes());
    for (size_t index = 0; index < region.layout.shards.size(); ++index)
      GYREFS_CHECK_INVARIANT(I1, region.durable_rows[index].contains(rows));
    const Extent extent = allocation.detach();
    if (!extents.empty() && extents.back().region == extent.region &&
        get_byte_range(extents.back()).end == extent.offset) {
      extents.back().length += extent.length;
      extents.back().padding = extent.padding;
    } else {
      extents.push_back(extent);
    }
  }
  return extents;
}

}  // namespace

ExtentWriter::ExtentWriter(const Environment& environment, block::BlockClient& blocks, DiskObserver& health,
                           RegionPool& pool, RegionReserver& reserver)
    : environment_(environment), blocks_(blocks), health_(health), pool_(pool), reserver_(reserver) {}

Task<Result<std::vector<Extent>>> ExtentWriter::write(Buffer data, SpaceDemand demand) {
  Pieces pieces;
  RangeSet unwritten;
  uint64_t end = data.size();
  unwritten.insert({0, end});
  // Only the first attempt cancels stalled shards, so that a write completes even if no disk is faster.
  for (bool is_first_attempt = true; !unwritten.is_empty(); is_first_attempt = false) {
    std::vector<uint64_t> offsets;
    std::vector<Task<bool>> writes;
    while (const std::optional<Range> range = unwritten.find_next_range(0)) {
      CO_RETURN_IF_ERROR(co_await reserver_.ensure_space(1, unwritten.get_total_length(), demand));
      if (demand.space_class == SpaceClass::kPreallocated && range->end == end) {
        const uint64_t row_size = pool_.get_next_row_size(demand.space_class);
        const uint64_t last_row_size = range->get_length() % row_size;
        if (last_row_size > 0 && row_size - last_row_size > data.size() / (2 * kPreallocationMarginDivisor)) {
          end -= last_row_size;
          unwritten.erase({end, kInfinity});
          continue;
        }
      }
      const Allocation& piece =
          pieces.emplace(range->begin, pool_.allocate(range->get_length(), demand.space_class)).first->second;
      const uint64_t length = piece.get_bytes().get_length();
      unwritten.erase({range->begin, range->begin + length});
      offsets.push_back(range->begin);
      writes.push_back(write_piece(piece, data.get_slice(range->begin, length), is_first_attempt));
    }
    reserver_.reserve_ahead(demand.space_class);
    const std::vector<bool> results = co_await collect_all(environment_.runtime, std::move(writes));
    for (size_t index = 0; index < offsets.size(); ++index) {
      if (results[index]) continue;
      environment_.count_event("probe_space_write_retried");
      unwritten.insert({offsets[index], offsets[index] + pieces.at(offsets[index]).get_bytes().get_length()});
      pieces.erase(offsets[index]);
    }
  }
  co_return detach_extents(pieces);
}

Task<bool> ExtentWriter::write_piece(const Allocation& allocation, Buffer data, bool may_cancel) {
  const Semaphore::Permit permit = co_await bytes_in_flight_.acquire(data.size());
  OpenRegion& region = allocation.get_region();
  const RegionLayout& layout = region.layout;
  if (std::ranges::any_of(layout.shards,
                          [&](const Shard& shard) { return health_.has_failed(shard.disk); })) {
    co_return false;
  }
  const uint64_t first_row = layout.get_rows(allocation.get_bytes()).begin;
  RowBatch batch = co_await run_codec(environment_.runtime, data.size(), [layout, first_row, data] {
    return encode_rows(layout, first_row, data);
  });
  PieceProgress progress;
  Task<bool> writes = write_shards(region, std::move(batch), progress);
  if (!may_cancel || layout.shards.size() == 1) co_return co_await writes;
  co_return co_await run_until_first(environment_.runtime, std::move(writes),
                                     wait_for_stalled_shard(region, progress));
}

Task<bool> ExtentWriter::write_shards(OpenRegion& region, RowBatch batch, PieceProgress& progress) {
  std::vector<Task<>> writes;
  writes.reserve(batch.shards.size());
  for (size_t index = 0; index < batch.shards.size(); ++index) {
    writes.push_back(write_shard(region, index, batch.rows, std::move(batch.shards[index]), progress));
  }
  co_await run_all(environment_.runtime, std::move(writes));
  if (GYREFS_GUARD(shard_acknowledgement) && progress.latencies.size() < region.layout.shards.size())
    co_return false;
  detect_slow_disks(region.layout, progress);
  co_return true;
}

Task<> ExtentWriter::write_shard(OpenRegion& region, size_t shard_index, Range rows, Buffer sectors,
                                 PieceProgress& progress) {
  const Shard& shard = region.layout.shards[shard_index];
  const TimePoint start_time = environment_.runtime.get_time();
  const Status status =
      co_await blocks_.write_rows(shard.disk, region.layout.get_shard_id(shard_index), rows.begin,
                                  std::move(sectors), region.layout.checksum_seed);
  if (!status.ok()) {
    health_.record_write_failure(shard.disk);
    pool_.retire_regions_on(shard.disk);
    co_return;
  }
  region.durable_rows[shard_index].insert(rows);
  progress.latencies[shard_index] = environment_.runtime.get_time() - start_time;
  if (progress.latencies.size() + 1 == region.layout.shards.size()) progress.one_shard_remains.set();
}

Task<bool> ExtentWriter::wait_for_stalled_shard(const OpenRegion& region, PieceProgress& progress) {
  Runtime& runtime = environment_.runtime;
  const TimePoint start_time = runtime.get_time();
  co_await progress.one_shard_remains.wait();
  co_await runtime.sleep_for((kOutlierFactor - 1) * (runtime.get_time() - start_time) + kStallMargin);
  for (size_t index = 0; index < region.layout.shards.size(); ++index) {
    if (progress.latencies.contains(index)) continue;
    const DiskId disk = region.layout.shards[index].disk;
    if (health_.mark_slow(disk)) pool_.retire_regions_on(disk);
    // A region that is still writable was granted although the disk is slow, so a retry would use it again.
    if (!region.is_retired) break;
    environment_.count_event("probe_space_stalled_shard_cancelled");
    co_return false;
  }
  co_await Event().wait();
  co_return false;
}

void ExtentWriter::detect_slow_disks(const RegionLayout& layout, const PieceProgress& progress) {
  std::vector<Duration> sorted;
  sorted.reserve(progress.latencies.size());
  for (const auto& [index, latency] : progress.latencies) sorted.push_back(latency);
  std::ranges::sort(sorted);
  const Duration limit = kOutlierFactor * sorted[(sorted.size() - 1) / 2] + kOutlierMargin;
  for (const auto& [index, latency] : progress.latencies) {
    const DiskId disk = layout.shards[index].disk;
    if (health_.record_write_latency(disk, latency > limit)) pool_.retire_regions_on(disk);
  }
}

}  // namespace gyrefs::space
