#pragma once

#include <list>

#include "base/range_set.h"
#include "fs/client/file_writer.h"

namespace gyrefs::fs {

// Reserves space for the holes of a file range, so that their first write does not fail with ENOSPC.
class Preallocator {
 public:
  Preallocator(const NodeContext& context, FileWriter& writer, Flusher& flusher, SizePublisher& publisher,
               ChangeAdmission& admission)
      : context_(context), writer_(writer), flusher_(flusher), publisher_(publisher), admission_(admission) {}

  // Fails with ENOSPC, and changes nothing, unless there is space for all holes that are not preallocated
  // yet. Raises the size to `minimum_size` at a time at which all of them are.
  Task<Status> preallocate(InodeReference inode, Range range, uint64_t minimum_size,
                           CheckedMode checked_mode);
  // Like FileWriter::punch_hole, but leaves `range` preallocated.
  Task<Status> zero_range(InodeReference inode, Range range, uint64_t minimum_size, CheckedMode checked_mode);
  // Preallocates the holes of `range` after a lapse, which may have separated the two records of zero_range.
  // Changes no data, size or time. `generation` is that of the file at the first record.
  Task<Status> complete_zeroing(InodeReference inode, Range range, uint64_t generation);
  // Waits for the current zero_range calls that have reserved space, and have yet to free the old space.
  Task<> wait_for_replacements();

 private:
  // The holes of `range` that are not preallocated.
  struct MissingSpace {
    Range range;
    uint64_t hole_count = 0;
    uint64_t byte_count = 0;
  };

  // The parts of its range that zero_range erases and preallocates. The others are preallocated holes.
  struct Replacement {
    RangeSet ranges;
    // The bytes of `ranges` that have neither data nor a preallocation.
    uint64_t hole_bytes = 0;
  };

  struct ReplacementSize {
    uint64_t hole_bytes = 0;
    // The replacement frees as many bytes, so their reservation may overdraw the balance.
    uint64_t allocated_bytes = 0;
  };

  // The space that one call has reserved, and not yet assigned to a hole.
  using UnusedExtents = std::vector<space::Extent>;

  Task<Status> assign_all_holes(InodeReference inode, Range range, uint64_t minimum_size,
                                CheckedMode checked_mode, UnusedExtents& unused);
  // Completes the call in one record if `unused` suffices, and at most kMaxUnallocatedRangeCount holes
  // remain. Otherwise changes nothing, and returns what is missing.
  Task<Result<MissingSpace>> try_to_complete(InodeReference inode, Range range, uint64_t minimum_size,
                                             CheckedMode checked_mode, UnusedExtents& unused);
  // Assigns `unused` to the holes of successive parts of `range`, each under its write token.
  Task<Status> run_steps(InodeReference inode, Range range, UnusedExtents& unused);
  // One attempt of zero_range. If `size` is insufficient, it changes nothing, and sets `required`.
  Task<Status> reserve_and_replace(InodeReference inode, Range range, uint64_t minimum_size,
                                   CheckedMode checked_mode, ReplacementSize size,
                                   std::optional<ReplacementSize>& required);
  // Runs under a write pin on `range`. Fails if it sets `required`, so that the pin is not retained.
  Task<Status> replace_contents(InodeReference inode, Range range, uint64_t minimum_size,
                                uint64_t max_hole_bytes, UnusedExtents& unused,
                                std::optional<ReplacementSize>& required);
  Task<Result<Replacement>> plan_replacement(InodeReference inode, Range range);
  Task<> reclaim_overdraft();
  Task<Result<block::MetadataReservation>> reserve_metadata(const CachedInode& inode);
  // The caller has a write pin on `range`, which has no dirty writes.
  Task<> log_preallocations(InodeReference inode, Range range, std::vector<Mapping> preallocations);

  NodeContext context_;
  FileWriter& writer_;
  Flusher& flusher_;
  SizePublisher& publisher_;
  ChangeAdmission& admission_;
  // Each is set at the end of its reserve_and_replace.
  std::list<std::shared_ptr<Event>> replacements_;
};

}  // namespace gyrefs::fs
