#pragma once

#include <algorithm>
#include <random>

#include "base/buffer.h"
#include "space/region_layout.h"

namespace gyrefs::space {

inline Buffer make_random_data(uint64_t seed, size_t size) {
  std::mt19937_64 generator(seed);
  std::vector<uint64_t> words(size / sizeof(uint64_t) + 1);
  std::ranges::generate(words, std::ref(generator));
  return Buffer::copy_from({reinterpret_cast<const char*>(words.data()), size});
}

// Shard i is on disk i.
inline RegionLayout make_layout(uint32_t data_shard_count, uint32_t parity_shard_count, RegionId id = 7) {
  RegionLayout layout{.id = id, .row_count = 100, .data_shard_count = data_shard_count, .checksum_seed = 99};
  for (DiskId disk = 0; disk < data_shard_count + parity_shard_count; ++disk) {
    layout.shards.push_back({.disk = disk});
  }
  return layout;
}

}  // namespace gyrefs::space
