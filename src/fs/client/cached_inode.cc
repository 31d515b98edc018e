#include "fs/client/cached_inode.h"

#include "base/guard.h"

namespace gyrefs::fs {

void CachedContents::trim_mappings(uint64_t max_bytes, const DirtyWrites& dirty,
                                   storage::LogPosition durable_position) {
  if (mappings.get_memory_bytes() <= max_bytes) return;
  mappings = {};
  ++trim_count;
  for (const DirtyWrites::Write& write : dirty.get_writes()) {
    if (write.record.sequence() > durable_position) break;
    for (const proto::FileMapping& mapping : write.record.mappings())
      mappings.overwrite(Mapping::parse(mapping));
  }
  restore_buffered_writes(dirty.buffered, kWholeRange);
}

void CachedContents::restore_buffered_writes(const BufferedWrites& buffered, Range window) {
  if (!GYREFS_GUARD(buffered_mappings)) return;
  for (const auto& batch : buffered.batches) {
    for (Mapping& mapping : batch->contents.get_mappings(window)) mappings.overwrite(std::move(mapping));
  }
}

void CachedInode::record_entry(InodeId directory, const std::string& name, uint32_t file_type) {
  last_directory = directory;
  last_name = name;
  type = file_type;
}

void CachedInode::drop_size(Range range) {
  attributes.drop_record();
  if (contents.size && range.end > *contents.size) contents.size.reset();
}

void CachedInode::cache_write(const Mapping& mapping) {
  attributes.drop_record();
  if (contents.size && mapping.range.end > *contents.size) {
    contents.mappings.fill({.range = {*contents.size, mapping.range.begin}});
    contents.size = mapping.range.end;
  }
  contents.mappings.overwrite(mapping);
  publication.observe_readable_size({publication.generation, mapping.range.end});
}

std::shared_ptr<token::TokenPin> CachedInode::find_retained_pin(Range range) const {
  for (const RetainedPin& retained : retained_pins) {
    if (retained.range.contains(range)) return retained.pin;
  }
  return nullptr;
}

}  // namespace gyrefs::fs
