#pragma once

#include "base/buffer.h"
#include "base/range_set.h"
#include "runtime/combinators.h"
#include "space/region_layout.h"

// Conversion between the bytes of a region and its sectors. Thread-safe. Each function makes one pass, row by
// row, so that copying, coding and checksums share the CPU cache.
namespace gyrefs::space {

// The sectors of consecutive rows.
struct RowBatch {
  RegionLayout layout;
  Range rows;
  // Indexed by shard. Each holds one sector per row, or is empty if the shard is absent.
  BufferList shards;

  ShardSet get_present_shards() const;
};

// Returns all shards for `data`, which starts at `first_row`. The last row is padded with zeros.
RowBatch encode_rows(const RegionLayout& layout, uint64_t first_row, const Buffer& data);
// The same for a coroutine. Large `data` is divided among worker threads if the machine has idle cores.
Task<RowBatch> encode_rows_in_parallel(Runtime& runtime, RegionLayout layout, uint64_t first_row,
                                       Buffer data);

// Returns the data shards that hold `bytes`, whose bounds are multiples of kSectorPayloadSize.
ShardSet get_data_shards(const RegionLayout& layout, Range bytes);

struct DecodedBytes {
  // Empty if a row has too few valid sectors.
  Buffer data;
  // The present shards in which a sector failed verification.
  ShardSet invalid_shards{};
  // A row has too few valid sectors even if all absent and retained ones are valid.
  bool is_lost = false;
};

// Returns the verified `bytes` of the region, whose bounds are multiples of kSectorPayloadSize.
DecodedBytes decode_rows(const RowBatch& batch, Range bytes);

// Returns, for each shard, the rows whose sector is present and fails verification.
std::vector<RangeSet> find_invalid_rows(const RowBatch& batch);

struct RebuiltRows {
  // Indexed by shard. Only the sectors of `rebuilt_rows` are initialized.
  BufferList shards;
  std::vector<RangeSet> rebuilt_rows;
  // Rows with too few valid sectors, and those of them that absent and retained shards cannot complete.
  RangeSet unrecovered_rows{};
  RangeSet lost_rows{};
};

// Reconstructs the present sectors that fail verification.
RebuiltRows rebuild_rows(const RowBatch& batch);

// Returns the rows whose sectors are all valid, but whose parity does not match their data.
RangeSet find_parity_mismatches(const RowBatch& batch);

// Returns the region that the trailer of `sector` names, without any verification.
RegionId get_sector_region(std::string_view sector);

struct SectorOrigin {
  size_t shard_index = 0;
  uint32_t checksum_seed = 0;
};

// Returns the shard and the seed with which `sector` is valid, if its trailer names `row` of `region`.
std::optional<SectorOrigin> find_sector_origin(const Buffer& sector, RegionId region, uint64_t row);

// Returns work(), which processes `size` bytes: on a worker thread, unless the handoff would cost more.
template <typename Work, typename T = std::invoke_result_t<Work>>
Task<T> run_codec(Runtime& runtime, uint64_t size, Work work) {
  constexpr uint64_t kMaxInlineSize = 64 * kKiB;
  if (size <= kMaxInlineSize) co_return work();
  co_return co_await run_on_worker(runtime, std::move(work));
}

}  // namespace gyrefs::space
