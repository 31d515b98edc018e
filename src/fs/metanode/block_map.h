#pragma once

#include <list>

#include "fs/inode_format.h"
#include "fs/mapping.h"
#include "fs/metanode/inode_owner.h"

// The block map of a locked inode. A change edits the map at most once, because it does not see its own
// edits.
namespace gyrefs::fs {

// Returns how many stored entries one step of a large change removes.
size_t get_removal_step_count(const LockedInode& inode);
// Returns how many entries with pending frees one step frees and erases.
size_t get_free_step_count(const LockedInode& inode);

// The stored entries of a few ranges.
struct OverlappingEntries {
  MappingSet entries;
  // The parts of the ranges that were examined.
  std::vector<Mapping> holes;
  bool is_complete = true;
};

// Returns the union of the ranges of `mappings`, in ascending order.
std::vector<Range> merge_ranges(const std::vector<Mapping>& mappings);
// Reads up to `max_count` stored entries that overlap the ascending `ranges`.
Task<Result<OverlappingEntries>> read_overlapping_entries(const LockedInode& inode, std::vector<Range> ranges,
                                                          size_t max_count, KeyPrefix prefix);

// Returns the first `max_count` stored mappings that overlap `range`, whole. With kPreallocation, returns
// those. Omits the entries of an unfinished truncation.
Task<Result<std::vector<Mapping>>> read_block_map(const LockedInode& inode, Range range, size_t max_count,
                                                  KeyPrefix prefix = KeyPrefix::kMapping);

// If the mappings at `offset` are not in memory, reads their pages together with those at `waiting_offsets`.
// Page reads hold the inode's lock, so the requests that wait for it would otherwise read theirs in turn.
Task<> prefetch_block_map(const LockedInode& inode, uint64_t offset,
                          const std::list<uint64_t>& waiting_offsets);

// Stores `preallocations` and then `mappings`, which end the preallocation of their ranges, in order.
// What they replace becomes a version or a pending free in the same change. Fails with E2BIG if that
// would replace more than `max_count` stored entries of one kind, or store one beyond get_truncation_offset.
// `change` and `inode` are then unusable.
Task<Status> overwrite_block_map(LockedInode& inode, InodeChange& change, std::vector<Mapping> mappings,
                                 std::vector<Mapping> preallocations = {}, size_t max_count = SIZE_MAX);
// Gives the stored bytes in the ranges of the disjoint `mappings` those new locations. The bytes keep their
// births, so the file and its snapshots still share one copy. The old extents become pending frees.
Task<Status> relocate_mappings(LockedInode& inode, InodeChange& change, const std::vector<Mapping>& mappings);
// Removes a bounded number of the stored entries that overwrite_block_map would replace. Returns true if none
// remain.
Task<Result<bool>> remove_overwritten_entries(LockedInode& inode, InodeChange& change,
                                              const std::vector<Mapping>& mappings,
                                              std::vector<Mapping> preallocations);

// Stores `entry` for the cleaner.
void add_pending_entry(LockedInode& inode, InodeChange& change, const proto::PendingFrees& entry);
// Records the extents of `mappings` as pending frees.
void add_pending_frees(LockedInode& inode, InodeChange& change, const std::vector<Mapping>& mappings);

// Removes a bounded number of the mappings and preallocations that are beyond `offset` or belong to an
// unfinished truncation. Sets is_truncating if some remain.
Task<Status> continue_truncation(LockedInode& inode, InodeChange& change, uint64_t offset = kInfinity);
// For a deleted inode. Removes a bounded number of its preallocations, and of its mappings from `offset` that
// no snapshot contains. Returns the offset for the next step, and sets is_truncating unless that is
// kInfinity.
Task<Result<uint64_t>> remove_uncovered_mappings(LockedInode& inode, InodeChange& change, uint64_t offset);

}  // namespace gyrefs::fs
