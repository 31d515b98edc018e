#pragma once

#include "base/range_set.h"
#include "proto/block.pb.h"

namespace gyrefs::block {

// Names a shard on one disk. The block server does not interpret the fields.
struct ShardId {
  uint64_t region = 0;
  uint64_t version = 0;

  auto operator<=>(const ShardId&) const = default;
};

struct ShardRows {
  ShardId id;
  RangeSet rows;
};

inline ShardId decode_shard_id(const proto::ShardId& message) {
  return {message.region(), message.version()};
}

inline void encode_shard_id(ShardId id, proto::ShardId& message) {
  message.set_region(id.region);
  message.set_version(id.version);
}

// The begin and the end of each range of a RangeSet.
using RangeBounds = google::protobuf::RepeatedField<uint64_t>;

inline RangeSet decode_ranges(const RangeBounds& bounds) {
  RangeSet ranges;
  for (int index = 1; index < bounds.size(); index += 2) ranges.insert({bounds[index - 1], bounds[index]});
  return ranges;
}

inline void encode_ranges(const RangeSet& ranges, RangeBounds& bounds) {
  for (const Range& range : ranges.get_ranges()) {
    bounds.Add(range.begin);
    bounds.Add(range.end);
  }
}

inline ShardRows decode_shard_rows(const proto::ShardRows& message) {
  return {decode_shard_id(message.id()), decode_ranges(message.row_bounds())};
}

inline void encode_shard_rows(const ShardRows& shard, proto::ShardRows& message) {
  encode_shard_id(shard.id, *message.mutable_id());
  encode_ranges(shard.rows, *message.mutable_row_bounds());
}

}  // namespace gyrefs::block
