#include "space/client/shard_io.h"

namespace gyrefs::space {
namespace {

Task<> read_batch_shard(block::BlockClient& blocks, RowBatch& batch, size_t shard_index) {
  Result<Buffer> data = co_await blocks.read_rows(batch.layout.shards[shard_index].disk,
                                                  batch.layout.get_shard_id(shard_index), batch.rows, false);
  if (data.ok()) batch.shards[shard_index] = *std::move(data);
}

}  // namespace

Task<> read_shards(Runtime& runtime, block::BlockClient& blocks, RowBatch& batch, ShardSet shards) {
  std::vector<Task<>> reads;
  for (size_t index = 0; index < batch.shards.size(); ++index) {
    if (shards[index]) reads.push_back(read_batch_shard(blocks, batch, index));
  }
  return run_all(runtime, std::move(reads));
}

Range find_next_span(const RangeSet& rows, uint64_t first_row, uint64_t max_length) {
  const std::optional<Range> next = rows.find_next_range(first_row);
  if (!next) return {};
  const uint64_t begin = std::max(first_row, next->begin);
  return {begin, rows.get_ranges({begin, begin + max_length}).back().end};
}

}  // namespace gyrefs::space
