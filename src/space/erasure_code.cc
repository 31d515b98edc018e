#include "space/erasure_code.h"

#include <isa-l/erasure_code.h>

#include <algorithm>
#include <array>

#include "base/check.h"

namespace gyrefs::space {
namespace {

constexpr size_t kTableSizePerCoefficient = 32;

std::vector<size_t> list_shards(ShardSet shards, size_t max_count) {
  std::vector<size_t> indexes;
  for (size_t shard = 0; shard < kMaxShardCount && indexes.size() < max_count; ++shard) {
    if (shards[shard]) indexes.push_back(shard);
  }
  return indexes;
}

}  // namespace

ShardTransform::ShardTransform(const RegionLayout& layout, ShardSet sources, ShardSet targets)
    : sources_(sources),
      targets_(targets),
      source_indexes_(list_shards(sources, layout.data_shard_count)),
      target_indexes_(list_shards(targets, kMaxShardCount)) {
  const size_t width = layout.data_shard_count;
  GYREFS_CHECK(source_indexes_.size() == width);
  std::vector<uint8_t> generator(layout.shards.size() * width, 1);
  if (width > 1) gf_gen_cauchy1_matrix(generator.data(), layout.shards.size(), width);

  std::vector<uint8_t> source_matrix(width * width);
  for (size_t index = 0; index < width; ++index) {
    std::copy_n(&generator[source_indexes_[index] * width], width, &source_matrix[index * width]);
  }
  std::vector<uint8_t> inverse(width * width);
  GYREFS_CHECK(gf_invert_matrix(source_matrix.data(), inverse.data(), width) == 0);

  std::vector<uint8_t> coefficients;
  for (const size_t target : target_indexes_) {
    for (size_t column = 0; column < width; ++column) {
      uint8_t sum = 0;
      for (size_t index = 0; index < width; ++index) {
        sum ^= gf_mul(generator[target * width + index], inverse[index * width + column]);
      }
      coefficients.push_back(sum);
    }
  }
  multiplication_tables_.resize(coefficients.size() * kTableSizePerCoefficient);
  ec_init_tables(width, target_indexes_.size(), coefficients.data(), multiplication_tables_.data());
}

void ShardTransform::apply(std::span<uint8_t* const> inputs, std::span<uint8_t* const> outputs) {
  if (source_indexes_.size() == 1 || target_indexes_.empty()) {
    for (const size_t target : target_indexes_) {
      std::copy_n(inputs[source_indexes_[0]], kSectorPayloadSize, outputs[target]);
    }
    return;
  }
  std::array<uint8_t*, kMaxShardCount> sources;
  std::array<uint8_t*, kMaxShardCount> targets;
  std::ranges::transform(source_indexes_, sources.begin(), [&](size_t shard) { return inputs[shard]; });
  std::ranges::transform(target_indexes_, targets.begin(), [&](size_t shard) { return outputs[shard]; });
  ec_encode_data(kSectorPayloadSize, source_indexes_.size(), target_indexes_.size(),
                 multiplication_tables_.data(), sources.data(), targets.data());
}

}  // namespace gyrefs::space
