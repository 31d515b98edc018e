#pragma once

#include "block/client/block_client.h"
#include "space/row_codec.h"

namespace gyrefs::space {

// The rows that the data mover and fsck read at once.
constexpr uint64_t kRowsPerBatch = 256;

// Reads the `shards` of batch.rows from the disks, bypassing their caches. Unreadable shards stay absent.
Task<> read_shards(Runtime& runtime, block::BlockClient& blocks, RowBatch& batch, ShardSet shards);

// Returns the range from the first of `rows` at or after `first_row` to the last one that is less than
// `max_length` beyond it. It is empty if there is none.
Range find_next_span(const RangeSet& rows, uint64_t first_row, uint64_t max_length);

}  // namespace gyrefs::space
