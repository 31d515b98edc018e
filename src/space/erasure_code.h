#pragma once

#include <span>
#include <vector>

#include "space/region_layout.h"

namespace gyrefs::space {

// Computes the payloads of some shards of a row from the payloads of data_shard_count other shards.
// The code is systematic Reed-Solomon over GF(256) with a Cauchy matrix, or copies with one data shard.
class ShardTransform {
 public:
  // Uses the first data_shard_count shards of `sources`, which must have at least that many.
  ShardTransform(const RegionLayout& layout, ShardSet sources, ShardSet targets);

  bool matches(ShardSet sources, ShardSet targets) const {
    return sources == sources_ && targets == targets_;
  }
  // Both arguments are indexed by shard, and point to kSectorPayloadSize bytes for the shards involved.
  void apply(std::span<uint8_t* const> inputs, std::span<uint8_t* const> outputs);

 private:
  ShardSet sources_;
  ShardSet targets_;
  std::vector<size_t> source_indexes_;
  std::vector<size_t> target_indexes_;
  std::vector<uint8_t> multiplication_tables_;
};

}  // namespace gyrefs::space
