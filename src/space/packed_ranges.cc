#include "space/packed_ranges.h"

#include <map>

#include "base/check.h"
#include "proto/space.pb.h"

namespace gyrefs::space {

PackedRanges::PackedRanges(const RangeSet& bytes) {
  GYREFS_CHECK(!bytes.is_empty());
  ranges_.reserve(bytes.get_range_count());
  for (const Range& range : bytes.get_ranges()) append_range(range);
  encoding_ = encode_ranges();
}

void PackedRanges::append_range(Range bytes) {
  ranges_.push_back({bytes, ranges_.empty() ? 0 : get_packed_size()});
}

std::optional<PackedRanges> PackedRanges::decode(const std::string& encoding) {
  proto::SpacePackedRanges message;
  if (!message.ParseFromString(encoding) || message.length_indexes().empty() ||
      message.length_indexes_size() % 2 != 0) {
    return std::nullopt;
  }
  PackedRanges packing;
  packing.encoding_ = encoding;
  packing.ranges_.reserve(message.length_indexes_size() / 2);
  uint64_t offset = 0;
  for (bool is_gap = true; const uint32_t index : message.length_indexes()) {
    if (std::cmp_greater_equal(index, message.lengths_size())) return std::nullopt;
    const Range range{offset, offset + message.lengths(static_cast<int>(index))};
    if (range.end > kInfinity / 2 || range.end < offset || (range.is_empty() && !is_gap)) return std::nullopt;
    if (!is_gap) packing.append_range(range);
    offset = range.end;
    is_gap = !is_gap;
  }
  return packing;
}

// Writes of one size leave few distinct lengths, so most indexes take one byte.
std::string PackedRanges::encode_ranges() const {
  std::vector<uint64_t> lengths;
  for (uint64_t offset = 0; const StoredRange& range : ranges_) {
    lengths.push_back(range.bytes.begin - std::exchange(offset, range.bytes.end));
    lengths.push_back(range.bytes.get_length());
  }
  std::map<uint64_t, uint32_t> counts;
  for (const uint64_t length : lengths) ++counts[length];
  std::vector<std::pair<uint64_t, uint32_t>> dictionary(counts.begin(), counts.end());
  std::ranges::sort(dictionary, std::greater(),
                    [](const auto& entry) { return std::pair(entry.second, entry.first); });

  proto::SpacePackedRanges message;
  std::map<uint64_t, uint32_t> indexes;
  for (const auto& [length, count] : dictionary) {
    indexes[length] = message.lengths_size();
    message.add_lengths(length);
  }
  for (const uint64_t length : lengths) message.add_length_indexes(indexes.at(length));
  return message.SerializeAsString();
}

uint64_t PackedRanges::get_packed_size() const {
  return ranges_.back().packed_offset + ranges_.back().bytes.get_length();
}

Range PackedRanges::unpack(Range packed) const {
  packed.end = std::min(packed.end, get_packed_size());
  if (packed.is_empty()) return {};
  return {unpack_offset(packed.begin), unpack_offset(packed.end - 1) + 1};
}

std::vector<Range> PackedRanges::get_ranges(Range bytes) const {
  std::vector<Range> parts;
  for (auto range = find_next_range(bytes.begin); range != ranges_.end() && range->bytes.overlaps(bytes);
       ++range) {
    parts.push_back(range->bytes.intersect(bytes));
  }
  return parts;
}

auto PackedRanges::find_next_range(uint64_t offset) const -> std::vector<StoredRange>::const_iterator {
  return std::ranges::upper_bound(ranges_, offset, {},
                                  [](const StoredRange& range) { return range.bytes.end; });
}

uint64_t PackedRanges::pack_offset(uint64_t offset) const {
  const auto range = find_next_range(offset);
  if (range == ranges_.end()) return get_packed_size();
  return range->packed_offset + Range{range->bytes.begin, offset}.get_length();
}

uint64_t PackedRanges::unpack_offset(uint64_t packed_offset) const {
  const auto range = std::ranges::upper_bound(ranges_, packed_offset, {}, &StoredRange::packed_offset) - 1;
  return range->bytes.begin + (packed_offset - range->packed_offset);
}

}  // namespace gyrefs::space
