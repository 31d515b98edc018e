#pragma once

#include <cstdint>
#include <cstdlib>
#include <numeric>
#include <string>
#include <vector>

namespace gyrefs {

// Returns consecutive seeds. GYREFS_FIRST_SEED and GYREFS_SEED_COUNT override the arguments.
inline std::vector<uint64_t> list_seeds(uint64_t first_seed, uint64_t seed_count) {
  if (const char* text = std::getenv("GYREFS_FIRST_SEED")) first_seed = std::stoull(text);
  if (const char* text = std::getenv("GYREFS_SEED_COUNT")) seed_count = std::stoull(text);
  std::vector<uint64_t> seeds(seed_count);
  std::iota(seeds.begin(), seeds.end(), first_seed);
  return seeds;
}

}  // namespace gyrefs
