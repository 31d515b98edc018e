#include "bench/data_pattern.h"

#include <algorithm>
#include <cstring>

namespace gyrefs::bench {
namespace {

// The SplitMix64 finalizer.
uint64_t mix_bits(uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

}  // namespace

uint64_t compute_hash(uint64_t seed, uint64_t value) {
  return mix_bits(mix_bits(seed) + (value + 1) * 0x9e3779b97f4a7c15);
}

DataPattern::DataPattern(uint64_t seed) : seed_(seed) {
  for (size_t index = 0; index < table_.size(); ++index) table_[index] = compute_hash(~seed, index);
}

void DataPattern::fill_block(uint64_t block_index, char* __restrict output) const {
  const uint64_t key = compute_hash(seed_, block_index);
  for (size_t index = 0; index < table_.size(); ++index) {
    const uint64_t word = table_[index] ^ key;
    std::memcpy(output + index * sizeof(word), &word, sizeof(word));
  }
}

void DataPattern::fill(uint64_t offset, std::span<char> output) const {
  while (!output.empty()) {
    const size_t start = offset % kBlockSize;
    const size_t size = std::min(kBlockSize - start, output.size());
    if (size == kBlockSize) {
      fill_block(offset / kBlockSize, output.data());
    } else {
      std::array<char, kBlockSize> block;
      fill_block(offset / kBlockSize, block.data());
      std::memcpy(output.data(), block.data() + start, size);
    }
    offset += size;
    output = output.subspan(size);
  }
}

std::optional<uint64_t> DataPattern::find_mismatch(uint64_t offset, std::span<const char> data) const {
  std::array<char, kBlockSize> expected;
  while (!data.empty()) {
    const auto piece = data.first(std::min(kBlockSize - offset % kBlockSize, data.size()));
    fill(offset, std::span(expected).first(piece.size()));
    if (std::memcmp(piece.data(), expected.data(), piece.size()) != 0) {
      return offset + (std::ranges::mismatch(piece, expected).in1 - piece.begin());
    }
    offset += piece.size();
    data = data.subspan(piece.size());
  }
  return std::nullopt;
}

}  // namespace gyrefs::bench
