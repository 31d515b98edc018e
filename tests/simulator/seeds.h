#pragma once

#include <gtest/gtest.h>

#include <cstdint>
#include <cstdlib>
#include <map>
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

// Checks that the default seeds have reached each path in `probe_totals`. Other seeds need not.
inline void expect_probe_coverage(const std::map<std::string, uint64_t>& probe_totals) {
  if (std::getenv("GYREFS_FIRST_SEED") != nullptr || std::getenv("GYREFS_SEED_COUNT") != nullptr) return;
  for (const auto& [name, total] : probe_totals) EXPECT_GT(total, 0) << name;
}

}  // namespace gyrefs
