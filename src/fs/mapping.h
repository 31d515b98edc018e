#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "base/buffer.h"
#include "base/range.h"
#include "proto/fs_format.pb.h"
#include "space/extent.h"

namespace gyrefs::fs {

// A contiguous run of at most this size stays in the block map, where its extent would save too little.
constexpr uint64_t kInlineDataLimit = 64;

// Upper bound of the bytes of a log record or block map entry for one extent.
constexpr uint64_t kMaxMappingSize = 64;
// The same for all extents of a payload, which is split where it reaches the end of a region.
constexpr uint64_t estimate_extent_mapping_size(uint64_t payload_size) {
  return (2 + payload_size / kMiB) * kMaxMappingSize;
}

// The most mappings in a GetMapReply.
constexpr uint32_t kMaxMapReplyCount = 256;
// The most holes that the last record of a fallocate preallocates.
constexpr size_t kMaxUnallocatedRangeCount = 32;

// The contents of a file range.
struct Mapping {
  enum class Kind : uint8_t { kHole, kExtent, kInline };

  static Mapping make_inline(uint64_t offset, Buffer data);
  static Mapping parse(const proto::FileMapping& message);
  void serialize(proto::FileMapping& message) const;

  // `part` is within `range`.
  Mapping get_slice(Range part) const;
  space::Extent get_extent() const { return {region, region_offset, range.get_length(), padding}; }

  Range range;
  Kind kind = Kind::kHole;
  RegionId region = 0;
  uint64_t region_offset = 0;
  // See Extent::padding.
  uint64_t padding = 0;
  Buffer data;
  // See FileMapping.birth. serialize omits it.
  Epoch birth = 0;
};

using MappingMessages = google::protobuf::RepeatedPtrField<proto::FileMapping>;

// Returns the mappings that place `extents` one after another from the file offset `offset`.
std::vector<Mapping> map_extents(uint64_t offset, const std::vector<space::Extent>& extents);
void serialize_mappings(const std::vector<Mapping>& mappings, MappingMessages& messages);
// Adds the extents that `messages` refer to.
void collect_extents(const MappingMessages& messages, std::vector<space::Extent>& extents);
void collect_extents(const proto::WriteRecord& record, std::vector<space::Extent>& extents);
// Joins the adjacent inline mappings of the sorted `mappings` that have equal births, and omits all others.
std::vector<Mapping> join_inline_runs(const std::vector<Mapping>& mappings);

// Disjoint mappings of one file.
class MappingSet {
 public:
  // Both add the parts that they remove to `displaced`, if it is given.
  void overwrite(Mapping mapping, std::vector<Mapping>* displaced = nullptr);
  void erase(Range range, std::vector<Mapping>* displaced = nullptr);
  // Inserts the parts of `mapping` that the set lacks.
  void fill(const Mapping& mapping);

  // Both return parts of `window`, in ascending order.
  std::vector<Mapping> get_mappings(Range window = kWholeRange) const;
  std::vector<Range> get_gaps(Range window) const;
  // Returns the mappings from window.begin up to the first gap. The last one may exceed `window`, up to
  // `max_end`.
  std::vector<Mapping> get_prefix(Range window, uint64_t max_end) const;
  // An estimate of the memory in use.
  uint64_t get_memory_bytes() const { return memory_bytes_; }

 private:
  void insert(Mapping mapping);

  absl::btree_map<uint64_t, Mapping> mapping_by_end_;
  uint64_t memory_bytes_ = 0;
};

}  // namespace gyrefs::fs
