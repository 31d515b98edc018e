#include "fs/metanode/preallocation_map.h"

#include "base/range_set.h"
#include "fs/snapshot/version_writer.h"

namespace gyrefs::fs {

Task<Status> overwrite_preallocations(LockedInode& inode, InodeChange& change,
                                      const std::vector<Mapping>& mappings, size_t max_count) {
  constexpr KeyPrefix kPrefix = KeyPrefix::kPreallocation;
  CO_ASSIGN_OR_RETURN(auto stored,
                      co_await read_overlapping_entries(inode, merge_ranges(mappings), max_count, kPrefix));
  if (!stored.is_complete) co_return make_error(E2BIG);
  MappingSet& preallocations = stored.entries;
  uint64_t byte_count = inode.record.preallocated_bytes();
  for (const Mapping& old : preallocations.get_mappings()) {
    change.transaction.erase(*inode.object, make_key(kPrefix, old.range.end));
    byte_count -= old.range.get_length();
  }
  std::vector<Mapping> displaced;
  for (const Mapping& mapping : mappings) preallocations.overwrite(mapping, &displaced);
  for (const Mapping& mapping : preallocations.get_mappings()) {
    if (mapping.kind != Mapping::Kind::kExtent) continue;
    proto::FileMapping message;
    mapping.serialize(message);
    change.transaction.put(*inode.object, make_key(kPrefix, mapping.range.end), message.SerializeAsString());
    byte_count += mapping.range.get_length();
  }
  inode.record.set_preallocated_bytes(byte_count);
  change.update(inode);
  add_pending_frees(inode, change, displaced);
  co_return Status();
}

Task<Result<proto::GetAllocationReply>> find_unallocated_ranges(const LockedInode& inode,
                                                                const proto::GetAllocationRequest& request) {
  constexpr size_t kMaxEntryCount = 1024;
  const uint64_t base = request.is_relative_to_size() ? inode.record.size() : 0;
  Range range{base + request.begin(), base + request.end()};
  proto::GetAllocationReply reply;
  RangeSet allocated;
  RangeSet preallocated;
  std::vector<Mapping> stored_mappings;
  for (const KeyPrefix prefix : {KeyPrefix::kPreallocation, KeyPrefix::kMapping}) {
    CO_ASSIGN_OR_RETURN(auto mappings, co_await read_block_map(inode, range, kMaxEntryCount, prefix));
    if (mappings.size() == kMaxEntryCount) range.end = std::min(range.end, mappings.back().range.end);
    for (const Mapping& mapping : mappings) allocated.insert(mapping.range);
    if (prefix == KeyPrefix::kPreallocation) preallocated = allocated;
    if (prefix == KeyPrefix::kMapping) stored_mappings = std::move(mappings);
  }
  if (request.estimates_versions()) {
    reply.set_mapping_version_bytes(estimate_mapping_versions(inode, stored_mappings));
    reply.set_header_version_bytes(estimate_header_version(inode));
    reply.set_end(range.end);
    co_return reply;
  }
  for (const Range& gap : allocated.get_gaps(range))
    Mapping{.range = gap}.serialize(*reply.add_unallocated_ranges());
  for (const Range& part : preallocated.get_ranges(range))
    Mapping{.range = part}.serialize(*reply.add_preallocated_ranges());
  reply.set_end(range.end);
  co_return reply;
}

}  // namespace gyrefs::fs
