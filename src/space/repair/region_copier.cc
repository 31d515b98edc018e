#include "space/repair/region_copier.h"

#include "base/invariant.h"
#include "space/client/hedged_read.h"
#include "space/filler_payload.h"
#include "space/repair/background_copy.h"

namespace gyrefs::space {

RegionCopier::RegionCopier(const Environment& environment, const RegionTable& table,
                           block::BlockClient& blocks, DiskObserver& health)
    : environment_(environment), table_(table), blocks_(blocks), health_(health) {}

Range RegionCopier::find_next_batch(const RegionLayout& target, uint64_t first_row) const {
  const Region* region = table_.find_region(target.id);
  if (region == nullptr) return {};
  const std::optional<Range> bytes = region->live_bytes.find_next_range(first_row * target.get_row_size());
  if (!bytes) return {};
  const uint64_t begin = std::max(first_row, target.get_rows(*bytes).begin);
  const Range window = target.get_bytes({begin, begin + kRowsPerBatch});
  return {begin, target.get_rows(region->live_bytes.get_ranges(window).back()).end};
}

Task<bool> RegionCopier::copy_rows(const RegionLayout& target, Range rows) {
  const Buffer data = co_await read_payloads(target.id, target.get_bytes(rows));
  if (data.is_empty()) co_return false;
  const RowBatch batch = co_await run_codec(environment_.runtime, data.size(), [target, rows, data] {
    return encode_rows(target, rows.begin, data);
  });
  std::vector<Task<bool>> writes;
  writes.reserve(target.shards.size());
  for (size_t index = 0; index < target.shards.size(); ++index) {
    writes.push_back(write_shard(target.shards[index], rows, batch.shards[index]));
  }
  co_return std::ranges::count(co_await collect_all(environment_.runtime, std::move(writes)), false) == 0;
}

std::vector<Range> RegionCopier::list_readable_bytes(RegionId id, Range bytes) const {
  const Region* region = table_.find_region(id);
  if (region == nullptr) return {};
  std::vector<Range> ranges = region->get_live_rows(region->layout.get_rows(bytes)).get_ranges();
  for (Range& range : ranges) range = region->layout.get_bytes(range).intersect(bytes);
  return ranges;
}

Task<Buffer> RegionCopier::read_payloads(RegionId id, Range bytes) {
  for (;;) {
    const Buffer data = make_filler(bytes.get_length());
    const std::vector<Range> ranges = list_readable_bytes(id, bytes);
    std::vector<Task<bool>> reads;
    reads.reserve(ranges.size());
    for (const Range& range : ranges) {
      reads.push_back(read_range(table_.find_region(id)->layout, range,
                                 data.get_slice(range.begin - bytes.begin, range.get_length())));
    }
    const std::vector<bool> results = co_await collect_all(environment_.runtime, std::move(reads));
    if (std::ranges::count(results, false) == 0) co_return data;
    // Rows that were freed during the read may belong to another region now.
    if (list_readable_bytes(id, bytes) == ranges) co_return Buffer();
  }
}

Task<bool> RegionCopier::read_range(RegionLayout layout, Range bytes, Buffer output) {
  const DecodedBytes result =
      co_await HedgedRead(environment_, blocks_, health_, std::move(layout), bytes, false).run();
  std::copy_n(result.data.data(), result.data.size(), output.data());
  co_return !result.data.is_empty();
}

Task<bool> RegionCopier::write_shard(Shard shard, Range rows, Buffer sectors) {
  GYREFS_CHECK_INVARIANT(I3, table_.is_safe_copy_target(shard, rows));
  const Status status =
      co_await blocks_.write_sectors(shard.disk, shard.get_sectors(rows).begin, std::move(sectors));
  if (!status.ok()) health_.record_write_failure(shard.disk);
  co_return status.ok();
}

}  // namespace gyrefs::space
