#pragma once

#include <string>

#include "base/range_set.h"

namespace gyrefs::space {

// The byte ranges of a region that a compacted layout stores, one directly after the other. An offset in the
// region is *logical*, and an offset in the concatenation of the ranges is *packed*.
class PackedRanges {
 public:
  // The limit for the encoded ranges, which keeps a region record within Object::kMaxValueSize.
  static constexpr size_t kMaxEncodedSize = 60 * 1024;

  // `bytes` is not empty.
  explicit PackedRanges(const RangeSet& bytes);
  // Returns nullopt if `encoding` is malformed.
  static std::optional<PackedRanges> decode(const std::string& encoding);
  // Returns a serialized SpacePackedRanges.
  const std::string& get_encoding() const { return encoding_; }

  size_t get_range_count() const { return ranges_.size(); }
  uint64_t get_packed_size() const;
  uint64_t get_logical_end() const { return ranges_.back().bytes.end; }
  // Returns the packed offsets of those of the logical `bytes` that are stored.
  Range pack(Range bytes) const { return {pack_offset(bytes.begin), pack_offset(bytes.end)}; }
  // Returns the smallest logical range that includes the `packed` bytes.
  Range unpack(Range packed) const;
  // Returns the stored parts of the logical `bytes`, in ascending order.
  std::vector<Range> get_ranges(Range bytes) const;

 private:
  struct StoredRange {
    Range bytes;
    uint64_t packed_offset = 0;
  };

  PackedRanges() = default;

  void append_range(Range bytes);
  std::string encode_ranges() const;
  // Returns the first range that ends after the logical `offset`.
  std::vector<StoredRange>::const_iterator find_next_range(uint64_t offset) const;
  uint64_t pack_offset(uint64_t offset) const;
  // `packed_offset` is below get_packed_size().
  uint64_t unpack_offset(uint64_t packed_offset) const;

  std::vector<StoredRange> ranges_;
  std::string encoding_;
};

}  // namespace gyrefs::space
