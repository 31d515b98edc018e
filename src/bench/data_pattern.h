#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>

namespace gyrefs::bench {

// Returns a pseudo-random function of both arguments.
uint64_t compute_hash(uint64_t seed, uint64_t value);

// An unbounded pseudo-random byte sequence with random access. Each 4 KiB block is one seeded table XORed
// with a hash of the block index, so that generation and comparison run near memory bandwidth.
class DataPattern {
 public:
  explicit DataPattern(uint64_t seed);

  // Stores the bytes of the sequence that start at `offset` in `output`.
  void fill(uint64_t offset, std::span<char> output) const;
  // Returns the offset of the first byte of `data` that differs from the sequence at `offset`.
  std::optional<uint64_t> find_mismatch(uint64_t offset, std::span<const char> data) const;

 private:
  static constexpr size_t kBlockSize = 4096;

  void fill_block(uint64_t block_index, char* __restrict output) const;

  uint64_t seed_;
  std::array<uint64_t, kBlockSize / sizeof(uint64_t)> table_;
};

}  // namespace gyrefs::bench
