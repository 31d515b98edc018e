#include "space/extent_writer.h"

#include <absl/cleanup/cleanup.h>

#include "space/row_codec.h"

namespace gyrefs {
namespace {

// A shard write is an outlier if it takes this multiple of the median of its piece, plus the margin.
constexpr int kOutlierFactor = 4;
constexpr Duration kOutlierMargin = 2ms;

// The allocations of one write, by offset in its data.
using Pieces = std::map<uint64_t, Allocation>;

std::vector<Extent> detach_extents(Pieces& pieces) {
  std::vector<Extent> extents;
  for (auto& [offset, allocation] : pieces) {
    const Extent extent = allocation.detach();
    if (!extents.empty() && extents.back().region == extent.region &&
        get_byte_range(extents.back()).end == extent.offset) {
      extents.back().length += extent.length;
    } else {
      extents.push_back(extent);
    }
  }
  return extents;
}

}  // namespace

ExtentWriter::ExtentWriter(const Environment& environment, BlockClient& blocks, DiskHealth& health,
                           RegionPool& pool, RegionReserver& reserver)
    : environment_(environment), blocks_(blocks), health_(health), pool_(pool), reserver_(reserver) {}

Task<Result<std::vector<Extent>>> ExtentWriter::write(Buffer data, bool wait_for_space) {
  Pieces pieces;
  RangeSet unwritten;
  unwritten.insert({0, data.size()});
  while (!unwritten.is_empty()) {
    std::vector<uint64_t> offsets;
    std::vector<Task<bool>> writes;
    while (const std::optional<Range> range = unwritten.find_next_range(0)) {
      CO_RETURN_IF_ERROR(co_await reserver_.ensure_space(1, unwritten.get_total_length(), wait_for_space));
      const Allocation& piece =
          pieces.emplace(range->begin, pool_.allocate(range->get_length())).first->second;
      const uint64_t length = piece.get_bytes().get_length();
      unwritten.erase({range->begin, range->begin + length});
      offsets.push_back(range->begin);
      writes.push_back(write_piece(piece, data.get_slice(range->begin, length)));
    }
    reserver_.reserve_ahead();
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

Task<bool> ExtentWriter::write_piece(const Allocation& allocation, Buffer data) {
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
  std::vector<Task<std::optional<Duration>>> writes;
  writes.reserve(layout.shards.size());
  for (size_t index = 0; index < layout.shards.size(); ++index) {
    writes.push_back(write_shard(region, index, batch.rows, std::move(batch.shards[index])));
  }
  const auto latencies = co_await collect_all(environment_.runtime, std::move(writes));
  if (!std::ranges::all_of(latencies, &std::optional<Duration>::has_value)) co_return false;
  detect_slow_disks(layout, latencies);
  co_return true;
}

Task<std::optional<Duration>> ExtentWriter::write_shard(OpenRegion& region, size_t shard_index, Range rows,
                                                        Buffer sectors) {
  const Shard& shard = region.layout.shards[shard_index];
  const TimePoint start_time = environment_.runtime.get_time();
  absl::Cleanup record_doubt = [&] { region.rows_in_doubt[shard_index].insert(rows); };
  const Status status =
      co_await blocks_.write_sectors(shard.disk, shard.get_sectors(rows).begin, std::move(sectors));
  if (!status.ok()) {
    health_.record_write_failure(shard.disk);
    pool_.retire_regions_on(shard.disk);
    co_return std::nullopt;
  }
  std::move(record_doubt).Cancel();
  co_return environment_.runtime.get_time() - start_time;
}

void ExtentWriter::detect_slow_disks(const RegionLayout& layout,
                                     const std::vector<std::optional<Duration>>& latencies) {
  std::vector<std::optional<Duration>> sorted = latencies;
  std::ranges::sort(sorted);
  const Duration limit = kOutlierFactor * *sorted[(sorted.size() - 1) / 2] + kOutlierMargin;
  for (size_t index = 0; index < latencies.size(); ++index) {
    const DiskId disk = layout.shards[index].disk;
    if (health_.record_write_latency(disk, *latencies[index] > limit)) pool_.retire_regions_on(disk);
  }
}

}  // namespace gyrefs
