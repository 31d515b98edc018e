#pragma once

#include "fs/client/file_writer.h"

namespace gyrefs::fs {

// Reserves space for the holes of a file range, so that their first write does not fail with ENOSPC.
class Preallocator {
 public:
  Preallocator(const NodeContext& context, FileWriter& writer, Flusher& flusher)
      : context_(context), writer_(writer), flusher_(flusher) {}

  // Fails with ENOSPC, and changes nothing, unless there is space for all holes that are not preallocated
  // yet.
  Task<Status> preallocate(InodeReference inode, Range range);
  // Ends the preallocation of `range`.
  Task<Status> deallocate(InodeReference inode, Range range);

 private:
  // Returns the preallocations to log for one part of a range.
  using StepFunction =
      std::function<std::vector<Mapping>(Range step, const proto::GetAllocationReply& allocation)>;

  Task<Result<uint64_t>> count_unallocated_bytes(InodeReference inode, Range range);
  // Calls `run_step` for successive parts of `range`, each under its write token and without dirty writes.
  Task<Status> run_steps(InodeReference inode, Range range, block::MetadataUse use, StepFunction run_step);

  NodeContext context_;
  FileWriter& writer_;
  Flusher& flusher_;
};

}  // namespace gyrefs::fs
