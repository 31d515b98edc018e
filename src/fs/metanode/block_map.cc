#include "fs/metanode/block_map.h"

#include "base/range_set.h"
#include "fs/inode_salvage.h"
#include "fs/metanode/preallocation_map.h"
#include "fs/snapshot/version_writer.h"

namespace gyrefs::fs {
namespace {

constexpr uint64_t kMaxInlineEntrySize = 4 * kKiB;
constexpr int kMaxFreesPerEntry = 256;
// Upper bound of the erasure and the version of one mapping, without its inline data.
constexpr uint64_t kLoggedVersionSize = 128;

std::string make_mapping_key(uint64_t end) { return make_key(KeyPrefix::kMapping, end); }

bool may_store_versions(const LockedInode& inode) {
  return !inode.snapshots.ids.empty() && !inode.record.is_deleted();
}

// Like read_block_map, and subtracts the entries from `remaining_count`. With `counts_inline_data`, each
// kLoggedVersionSize bytes of inline data count as a further entry, because a version is logged with them.
Task<Result<std::vector<Mapping>>> read_entries(const LockedInode& inode, Range range, KeyPrefix prefix,
                                                bool counts_inline_data, size_t& remaining_count) {
  std::vector<Mapping> mappings;
  if (GYREFS_GUARD(truncated_mappings)) range.end = std::min(range.end, get_truncation_offset(inode.record));
  // Most ranges overlap no mapping, or one.
  for (size_t step_count = 1; !range.is_empty() && remaining_count > 0; step_count *= 4) {
    step_count = std::min(step_count, remaining_count);
    CO_ASSIGN_OR_RETURN(const auto entries, co_await inode.object->scan(make_key(prefix, range.begin + 1),
                                                                        make_end_key(prefix), step_count));
    for (const storage::ObjectEntry& entry : entries) {
      CO_ASSIGN_OR_RETURN(const auto message, parse_block_map_entry(entry.key, entry.value));
      if (message.offset() >= range.end) co_return mappings;
      if (!mappings.empty() && message.offset() < range.begin) {
        co_return make_error(EIO, fmt::format("overlapping stored mappings at offset {}", message.offset()));
      }
      mappings.push_back(Mapping::parse(message));
      range.begin = mappings.back().range.end;
      const size_t count = 1 + (counts_inline_data ? message.data().size() / kLoggedVersionSize : 0);
      remaining_count -= std::min(count, remaining_count);
      if (remaining_count == 0) co_return mappings;
    }
    if (entries.size() < step_count) break;
  }
  co_return mappings;
}

// Stores `mappings`, which are ascending and disjoint, and overlap no stored mapping.
void store_mappings(LockedInode& inode, InodeChange& change, const std::vector<Mapping>& mappings) {
  uint64_t allocated_bytes = inode.record.allocated_bytes();
  // An empty block map from before disk format 5 starts its count here.
  const bool counts_blocks = inode.record.has_touched_block_count() || allocated_bytes == 0;
  uint64_t block_count = inode.record.touched_block_count();
  proto::FileMapping message;
  std::string value;
  const auto store = [&](const Mapping& mapping) {
    message.Clear();
    mapping.serialize(message);
    message.clear_offset();
    message.set_birth(mapping.birth);
    message.SerializeToString(&value);
    change.transaction.put(*inode.object, make_mapping_key(mapping.range.end), value);
    allocated_bytes += mapping.range.get_length();
    block_count += count_touched_blocks(mapping.range);
    inode.record.set_lost_bytes(inode.record.lost_bytes() + count_lost_bytes(inode.record, mapping));
  };
  for (const Mapping& mapping : mappings) {
    if (mapping.kind == Mapping::Kind::kExtent) store(mapping);
  }
  for (const Mapping& run : join_inline_runs(mappings)) {
    for (uint64_t begin = run.range.begin; begin < run.range.end; begin += kMaxInlineEntrySize) {
      store(run.get_slice(run.range.intersect({begin, begin + kMaxInlineEntrySize})));
    }
  }
  inode.record.set_allocated_bytes(allocated_bytes);
  if (counts_blocks) inode.record.set_touched_block_count(block_count);
  change.update(inode);
}

// Replaces the stored mappings `old_mappings` by what remains of them under `mappings`. Returns the rest.
std::vector<Mapping> exchange_mappings(LockedInode& inode, InodeChange& change, MappingSet old_mappings,
                                       std::vector<Mapping> mappings) {
  for (const Mapping& old : old_mappings.get_mappings()) {
    change.transaction.erase(*inode.object, make_mapping_key(old.range.end));
    inode.record.set_allocated_bytes(inode.record.allocated_bytes() - old.range.get_length());
    inode.record.set_lost_bytes(inode.record.lost_bytes() - count_lost_bytes(inode.record, old));
    if (inode.record.has_touched_block_count())
      inode.record.set_touched_block_count(inode.record.touched_block_count() -
                                           count_touched_blocks(old.range));
  }
  std::vector<Mapping> displaced;
  for (Mapping& mapping : mappings) old_mappings.overwrite(std::move(mapping), &displaced);
  store_mappings(inode, change, old_mappings.get_mappings());
  return displaced;
}

// Like exchange_mappings, but turns the rest into versions and pending frees.
void replace_mappings(LockedInode& inode, InodeChange& change, MappingSet old_mappings,
                      std::vector<Mapping> mappings) {
  auto displaced = exchange_mappings(inode, change, std::move(old_mappings), std::move(mappings));
  preserve_mappings(inode, change, displaced);
  add_pending_frees(inode, change, displaced);
}

// Returns those of the ascending `ranges` that overlap a stored mapping, or precede a malformed one.
Task<Result<std::vector<Range>>> select_mapped_ranges(const LockedInode& inode,
                                                      const std::vector<Range>& ranges) {
  std::vector<std::string> keys;
  keys.reserve(ranges.size());
  for (const Range& range : ranges) {
    if (range.begin < inode.record.size()) keys.push_back(make_mapping_key(range.begin + 1));
  }
  std::vector<Range> mapped_ranges;
  std::string next_key;
  uint64_t next_offset = 0;
  CO_RETURN_IF_ERROR(co_await inode.object->visit_lower_bounds(
      keys, [&](size_t index, std::string_view key, std::string_view value) {
        if (!key.starts_with(static_cast<char>(KeyPrefix::kMapping))) return;
        if (key != next_key) {
          next_key = key;
          const auto message = parse_block_map_entry(key, value);
          next_offset = message.ok() ? message->offset() : 0;
        }
        if (next_offset < ranges[index].end) mapped_ranges.push_back(ranges[index]);
      }));
  co_return mapped_ranges;
}

// Inline data keeps its preallocation until it moves to an extent.
void add_ended_preallocations(const std::vector<Mapping>& mappings, std::vector<Mapping>& preallocations) {
  for (const Mapping& mapping : mappings) {
    if (mapping.kind != Mapping::Kind::kInline) preallocations.push_back({.range = mapping.range});
  }
}

// Returns true if one of `mappings` would be stored among the entries of an unfinished truncation.
bool exceeds_truncation_offset(const LockedInode& inode, const std::vector<Mapping>& mappings) {
  const uint64_t offset = get_truncation_offset(inode.record);
  return offset != kInfinity && GYREFS_GUARD(truncation_before_store) &&
         std::ranges::any_of(mappings, [&](const Mapping& mapping) {
           return mapping.kind != Mapping::Kind::kHole && mapping.range.end > offset;
         });
}

// Removes a bounded number of the preallocations from `offset`. Returns the offset from which some may
// remain, or kInfinity.
Task<Result<uint64_t>> remove_preallocations(LockedInode& inode, InodeChange& change, uint64_t offset) {
  if (inode.record.preallocated_bytes() == 0) co_return kInfinity;
  const size_t step_count = get_removal_step_count(inode);
  CO_ASSIGN_OR_RETURN(
      const auto preallocations,
      co_await read_block_map(inode, {offset, kInfinity}, step_count, KeyPrefix::kPreallocation));
  const bool is_last_step = preallocations.size() < step_count;
  const Range step{offset, is_last_step ? kInfinity : preallocations.back().range.end};
  CO_RETURN_IF_ERROR(co_await overwrite_preallocations(inode, change, {{.range = step}}));
  co_return step.end;
}

}  // namespace

size_t get_removal_step_count(const LockedInode& inode) {
  // The erasure and the pending free of one mapping.
  constexpr uint64_t kLoggedRemovalSize = 40;
  constexpr uint64_t kMinStepCount = 4;
  const uint64_t logged_size = may_store_versions(inode) ? kLoggedVersionSize : kLoggedRemovalSize;
  return std::clamp<uint64_t>(inode.max_step_bytes / logged_size, kMinStepCount, 2048);
}

size_t get_free_step_count(const LockedInode& inode) {
  // A free can split a live range of the region table, which grows before the entry is erased.
  constexpr uint64_t kRegionTableBytesPerFree = 16;
  return std::clamp<uint64_t>(inode.max_step_bytes / (kMaxFreesPerEntry * kRegionTableBytesPerFree), 1, 64);
}

std::vector<Range> merge_ranges(const std::vector<Mapping>& mappings) {
  RangeSet ranges;
  for (const Mapping& mapping : mappings) ranges.insert(mapping.range);
  return ranges.get_ranges();
}

Task<Result<OverlappingEntries>> read_overlapping_entries(const LockedInode& inode, std::vector<Range> ranges,
                                                          size_t max_count, KeyPrefix prefix) {
  OverlappingEntries result;
  for (Range range : ranges) {
    CO_ASSIGN_OR_RETURN(auto entries,
                        co_await read_entries(inode, range, prefix, may_store_versions(inode), max_count));
    result.is_complete = max_count > 0;
    if (!result.is_complete) range.end = std::min(range.end, entries.back().range.end);
    result.holes.push_back({.range = range});
    for (Mapping& entry : entries) result.entries.overwrite(std::move(entry));
    if (!result.is_complete) break;
  }
  co_return result;
}

Task<Result<std::vector<Mapping>>> read_block_map(const LockedInode& inode, Range range, size_t max_count,
                                                  KeyPrefix prefix) {
  co_return co_await read_entries(inode, range, prefix, false, max_count);
}

Task<> prefetch_block_map(const LockedInode& inode, uint64_t offset,
                          const std::list<uint64_t>& waiting_offsets) {
  if (waiting_offsets.size() < 2 || inode.object->is_in_memory(make_mapping_key(offset + 1))) co_return;
  std::vector<std::string> keys;
  for (const uint64_t waiting_offset : waiting_offsets) keys.push_back(make_mapping_key(waiting_offset + 1));
  // The request that needs an unreadable page reports it.
  (co_await inode.object->prefetch_scans(std::move(keys), make_end_key(KeyPrefix::kMapping))).IgnoreError();
}

Task<Status> overwrite_block_map(LockedInode& inode, InodeChange& change, std::vector<Mapping> mappings,
                                 std::vector<Mapping> preallocations, size_t max_count) {
  if (exceeds_truncation_offset(inode, mappings) || exceeds_truncation_offset(inode, preallocations))
    co_return make_error(E2BIG);
  if (inode.record.preallocated_bytes() > 0 || !preallocations.empty()) {
    add_ended_preallocations(mappings, preallocations);
    CO_RETURN_IF_ERROR(co_await overwrite_preallocations(inode, change, preallocations, max_count));
  }
  std::erase_if(mappings, [](const Mapping& mapping) { return mapping.range.is_empty(); });
  for (Mapping& mapping : mappings) {
    mapping.birth = inode.snapshots.epoch;
    change.adds_mappings |= mapping.kind != Mapping::Kind::kHole;
  }
  std::vector<std::pair<Range, size_t>> order;
  order.reserve(mappings.size());
  for (const Mapping& mapping : mappings) order.emplace_back(mapping.range, order.size());
  std::ranges::sort(order, {}, [](const auto& entry) { return entry.first.begin; });
  // The union of the ranges. Without overlaps, the order of the mappings has no effect on the result.
  std::vector<Range> runs;
  bool has_overlap = false;
  for (const auto& [range, index] : order) {
    if (runs.empty() || runs.back().end < range.begin) {
      runs.push_back(range);
    } else {
      has_overlap |= range.begin < runs.back().end;
      runs.back().end = std::max(runs.back().end, range.end);
    }
  }
  if (!has_overlap) {
    std::vector<Mapping> sorted;
    sorted.reserve(mappings.size());
    for (const auto& [range, index] : order) sorted.push_back(std::move(mappings[index]));
    mappings = std::move(sorted);
  }

  CO_ASSIGN_OR_RETURN(auto mapped_runs, co_await select_mapped_ranges(inode, runs));
  if (!has_overlap && mapped_runs.empty()) {
    store_mappings(inode, change, mappings);
    co_return Status();
  }
  for (Range& run : mapped_runs) run = run.intersect({0, inode.record.size()});
  CO_ASSIGN_OR_RETURN(auto old, co_await read_overlapping_entries(inode, std::move(mapped_runs), max_count,
                                                                  KeyPrefix::kMapping));
  if (!old.is_complete) co_return make_error(E2BIG);
  replace_mappings(inode, change, std::move(old.entries), std::move(mappings));
  co_return Status();
}

Task<Status> relocate_mappings(LockedInode& inode, InodeChange& change,
                               const std::vector<Mapping>& mappings) {
  if (inode.record.preallocated_bytes() > 0) {
    std::vector<Mapping> preallocations;
    add_ended_preallocations(mappings, preallocations);
    CO_RETURN_IF_ERROR(co_await overwrite_preallocations(inode, change, preallocations));
  }
  CO_ASSIGN_OR_RETURN(auto old, co_await read_overlapping_entries(inode, merge_ranges(mappings), SIZE_MAX,
                                                                  KeyPrefix::kMapping));
  std::vector<Mapping> parts;
  for (const Mapping& mapping : mappings) {
    std::map<Epoch, RangeSet> ranges_by_birth;
    for (const Mapping& stored : old.entries.get_mappings(mapping.range))
      ranges_by_birth[stored.birth].insert(stored.range);
    for (const auto& [birth, ranges] : ranges_by_birth) {
      for (const Range& range : ranges.get_ranges())
        parts.emplace_back(mapping.get_slice(range)).birth = birth;
    }
  }
  add_pending_frees(inode, change,
                    exchange_mappings(inode, change, std::move(old.entries), std::move(parts)));
  co_return Status();
}

Task<Result<bool>> remove_overwritten_entries(LockedInode& inode, InodeChange& change,
                                              const std::vector<Mapping>& mappings,
                                              std::vector<Mapping> preallocations) {
  if (exceeds_truncation_offset(inode, mappings) || exceeds_truncation_offset(inode, preallocations)) {
    CO_RETURN_IF_ERROR(co_await continue_truncation(inode, change));
    co_return false;
  }
  const size_t step_count = get_removal_step_count(inode);
  add_ended_preallocations(mappings, preallocations);
  CO_ASSIGN_OR_RETURN(const auto old_preallocations,
                      co_await read_overlapping_entries(inode, merge_ranges(preallocations), step_count,
                                                        KeyPrefix::kPreallocation));
  CO_RETURN_IF_ERROR(co_await overwrite_preallocations(inode, change, old_preallocations.holes));
  CO_ASSIGN_OR_RETURN(auto old, co_await read_overlapping_entries(inode, merge_ranges(mappings), step_count,
                                                                  KeyPrefix::kMapping));
  replace_mappings(inode, change, std::move(old.entries), std::move(old.holes));
  co_return old.is_complete&& old_preallocations.is_complete;
}

void add_pending_entry(LockedInode& inode, InodeChange& change, const proto::PendingFrees& entry) {
  inode.record.set_entry_counter(inode.record.entry_counter() + 1);
  change.transaction.put(*inode.object, make_key(KeyPrefix::kPendingFrees, inode.record.entry_counter()),
                         entry.SerializeAsString());
  change.update(inode);
  change.cleanup_inodes.insert(inode.get_id());
}

void add_pending_frees(LockedInode& inode, InodeChange& change, const std::vector<Mapping>& mappings) {
  std::vector<proto::PendingFrees> entries;
  for (Mapping mapping : mappings) {
    if (mapping.kind != Mapping::Kind::kExtent) continue;
    if (entries.empty() || entries.back().extents_size() == kMaxFreesPerEntry) entries.emplace_back();
    mapping.range = {0, mapping.range.get_length()};
    mapping.serialize(*entries.back().add_extents());
  }
  for (const proto::PendingFrees& entry : entries) add_pending_entry(inode, change, entry);
}

Task<Status> continue_truncation(LockedInode& inode, InodeChange& change, uint64_t offset) {
  size_t remaining_count = get_removal_step_count(inode);
  const Range removed{std::min(offset, get_truncation_offset(inode.record)), kInfinity};
  // This makes the remaining entries readable.
  inode.record.clear_is_truncating();
  inode.record.clear_truncation_offset();
  CO_ASSIGN_OR_RETURN(auto overlapping, co_await read_entries(inode, removed, KeyPrefix::kMapping,
                                                              may_store_versions(inode), remaining_count));
  CO_ASSIGN_OR_RETURN(uint64_t next_offset, co_await remove_preallocations(inode, change, removed.begin));
  if (remaining_count == 0) next_offset = std::min(next_offset, overlapping.back().range.end);
  if (next_offset != kInfinity) {
    inode.record.set_is_truncating(true);
    inode.record.set_truncation_offset(next_offset);
    change.cleanup_inodes.insert(inode.get_id());
  }
  MappingSet old_mappings;
  for (Mapping& old : overlapping) old_mappings.overwrite(std::move(old));
  replace_mappings(inode, change, std::move(old_mappings), {{.range = removed}});
  co_return Status();
}

Task<Result<uint64_t>> remove_uncovered_mappings(LockedInode& inode, InodeChange& change, uint64_t offset) {
  const size_t step_count = get_removal_step_count(inode);
  CO_ASSIGN_OR_RETURN(auto mappings, co_await read_block_map(inode, {offset, kInfinity}, step_count));
  CO_ASSIGN_OR_RETURN(const uint64_t preallocation_offset, co_await remove_preallocations(inode, change, 0));
  if (!mappings.empty()) offset = mappings.back().range.end;
  inode.record.set_is_truncating(mappings.size() == step_count || preallocation_offset != kInfinity);
  MappingSet uncovered;
  for (Mapping& mapping : mappings) {
    if (!inode.snapshots.covers_live_entry(mapping.birth)) uncovered.overwrite(std::move(mapping));
  }
  replace_mappings(inode, change, std::move(uncovered), {{.range = kWholeRange}});
  co_return inode.record.is_truncating() ? offset : kInfinity;
}

}  // namespace gyrefs::fs
