#pragma once

#include "space/client/shard_io.h"
#include "space/mover/copy_step.h"

namespace gyrefs::space {

// Executes one CopyStep, in concurrent batches of kRowsPerBatch rows.
class StepExecutor {
 public:
  StepExecutor(Runtime& runtime, block::BlockClient& blocks, CopyStep step)
      : runtime_(runtime), blocks_(blocks), step_(std::move(step)) {}

  Task<CopyOutcome> run();

 private:
  // Source rows, and the shards that have been requested for them.
  struct SourceBatch {
    RowBatch batch;
    ShardSet requested_shards;
  };

  SourceBatch make_source_batch(Range rows) const;
  // Reads the readable ones of `shards` that have not been requested yet. Returns false if there is none.
  Task<bool> read_source(SourceBatch& source, ShardSet shards);
  // Returns `count` shards that are readable and have not been requested yet, or as many as there are.
  ShardSet select_further_shards(const SourceBatch& source, size_t count) const;

  Task<> rebuild_batch(Range rows);
  Task<RebuiltRows> reconstruct_rows(SourceBatch& source);
  Task<> write_rebuilt_batch(RowBatch batch, RebuiltRows rebuilt);
  void record_row_states(const RowBatch& batch, const RebuiltRows& rebuilt);

  Task<> encode_batch(Range rows);
  // Fills `output` with the `bytes` that the source stores, whose offsets are packed if it is.
  Task<bool> read_stored_bytes(RangeSet bytes, Buffer output);

  // Writes those of the step's rows that are in `rows`. `sectors` has one sector for each of `batch_rows`.
  Task<> write_rows(const RegionLayout& layout, size_t shard_index, Range batch_rows, Buffer sectors,
                    RangeSet rows);
  bool is_moved(size_t shard_index) const;
  // Returns true if one of `rows` is a row of the step.
  bool has_requested_row(const RangeSet& rows) const;

  Runtime& runtime_;
  block::BlockClient& blocks_;
  CopyStep step_;
  CopyOutcome outcome_;
};

}  // namespace gyrefs::space
