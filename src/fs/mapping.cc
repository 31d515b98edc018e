#include "fs/mapping.h"

#include "base/guard.h"

namespace gyrefs::fs {

Mapping Mapping::make_inline(uint64_t offset, Buffer data) {
  return {.range = {offset, offset + data.size()}, .kind = Kind::kInline, .data = std::move(data)};
}

Mapping Mapping::parse(const proto::FileMapping& message) {
  if (message.has_data()) {
    Mapping mapping = make_inline(message.offset(), Buffer::copy_from(message.data()));
    mapping.birth = message.birth();
    return mapping;
  }
  return {.range = {message.offset(), message.offset() + message.length()},
          .kind = message.has_region() ? Kind::kExtent : Kind::kHole,
          .region = message.region(),
          .region_offset = message.region_offset(),
          .padding = message.padding(),
          .birth = message.birth()};
}

void Mapping::serialize(proto::FileMapping& message) const {
  message.set_offset(range.begin);
  message.set_length(range.get_length());
  if (kind == Kind::kInline) message.set_data(data.data(), data.size());
  if (kind == Kind::kExtent) {
    message.set_region(region);
    message.set_region_offset(region_offset);
    message.set_padding(padding);
  }
}

Mapping Mapping::get_slice(Range part) const {
  const uint64_t skipped_bytes = part.begin - range.begin;
  return {.range = part,
          .kind = kind,
          .region = region,
          .region_offset = region_offset + skipped_bytes,
          .padding = part.end == range.end && !part.is_empty() ? padding : 0,
          .data = kind == Kind::kInline ? data.get_slice(skipped_bytes, part.get_length()) : Buffer(),
          .birth = birth};
}

std::vector<Mapping> map_extents(uint64_t offset, const std::vector<space::Extent>& extents) {
  std::vector<Mapping> mappings;
  for (const space::Extent& extent : extents) {
    mappings.push_back({.range = {offset, offset + extent.length},
                        .kind = Mapping::Kind::kExtent,
                        .region = extent.region,
                        .region_offset = extent.offset,
                        .padding = extent.padding});
    offset += extent.length;
  }
  return mappings;
}

void serialize_mappings(const std::vector<Mapping>& mappings, MappingMessages& messages) {
  for (const Mapping& mapping : mappings) mapping.serialize(*messages.Add());
}

void collect_extents(const MappingMessages& messages, std::vector<space::Extent>& extents) {
  for (const proto::FileMapping& message : messages) {
    if (message.has_region()) extents.push_back(Mapping::parse(message).get_extent());
  }
}

void collect_extents(const proto::WriteRecord& record, std::vector<space::Extent>& extents) {
  collect_extents(record.mappings(), extents);
  collect_extents(record.preallocations(), extents);
}

std::vector<Mapping> join_inline_runs(const std::vector<Mapping>& mappings) {
  struct Run {
    Range range;
    Epoch birth = 0;
    BufferList buffers;
  };
  std::vector<Run> runs;
  for (const Mapping& mapping : mappings) {
    if (mapping.kind != Mapping::Kind::kInline) continue;
    if (runs.empty() || runs.back().range.end != mapping.range.begin ||
        (runs.back().birth != mapping.birth && GYREFS_GUARD(inline_run_birth)))
      runs.push_back({mapping.range, mapping.birth, {}});
    runs.back().range.end = mapping.range.end;
    runs.back().buffers.push_back(mapping.data);
  }
  std::vector<Mapping> joined;
  joined.reserve(runs.size());
  for (const auto& [range, birth, buffers] : runs) {
    joined.push_back(Mapping::make_inline(range.begin, concatenate_buffers(buffers)));
    joined.back().birth = birth;
  }
  return joined;
}

void MappingSet::insert(Mapping mapping) {
  if (mapping.range.is_empty()) return;
  memory_bytes_ += sizeof mapping + mapping.data.size();
  const uint64_t end = mapping.range.end;
  mapping_by_end_.emplace(end, std::move(mapping));
}

void MappingSet::overwrite(Mapping mapping, std::vector<Mapping>* displaced) {
  erase(mapping.range, displaced);
  insert(std::move(mapping));
}

void MappingSet::erase(Range range, std::vector<Mapping>* displaced) {
  while (true) {
    const auto entry = mapping_by_end_.upper_bound(range.begin);
    if (entry == mapping_by_end_.end() || !entry->second.range.overlaps(range)) return;
    const Mapping old = std::move(entry->second);
    mapping_by_end_.erase(entry);
    memory_bytes_ -= sizeof old + old.data.size();
    if (displaced != nullptr) displaced->push_back(old.get_slice(old.range.intersect(range)));
    if (old.range.begin < range.begin) insert(old.get_slice({old.range.begin, range.begin}));
    if (range.end < old.range.end) insert(old.get_slice({range.end, old.range.end}));
  }
}

void MappingSet::fill(const Mapping& mapping) {
  for (const Range& gap : get_gaps(mapping.range)) insert(mapping.get_slice(gap));
}

std::vector<Mapping> MappingSet::get_mappings(Range window) const {
  std::vector<Mapping> mappings;
  for (auto entry = mapping_by_end_.upper_bound(window.begin);
       entry != mapping_by_end_.end() && entry->second.range.overlaps(window); ++entry) {
    mappings.push_back(entry->second.get_slice(entry->second.range.intersect(window)));
  }
  return mappings;
}

std::vector<Mapping> MappingSet::get_prefix(Range window, uint64_t max_end) const {
  std::vector<Mapping> mappings;
  for (auto entry = mapping_by_end_.upper_bound(window.begin);
       !window.is_empty() && entry != mapping_by_end_.end() && entry->second.range.begin <= window.begin;
       ++entry) {
    mappings.push_back(entry->second.get_slice({window.begin, std::min(entry->first, max_end)}));
    window.begin = entry->first;
  }
  return mappings;
}

std::vector<Range> MappingSet::get_gaps(Range window) const {
  std::vector<Range> gaps;
  for (auto entry = mapping_by_end_.upper_bound(window.begin);
       entry != mapping_by_end_.end() && entry->second.range.overlaps(window); ++entry) {
    if (window.begin < entry->second.range.begin) gaps.push_back({window.begin, entry->second.range.begin});
    window.begin = entry->first;
  }
  if (!window.is_empty()) gaps.push_back(window);
  return gaps;
}

}  // namespace gyrefs::fs
