#include "space/layout_inference.h"

#include <algorithm>

namespace gyrefs::space {
namespace {

// The sampled sectors that are valid with one seed.
struct EncodingSample {
  // By shard index: the position of its highest version in the input.
  std::map<size_t, size_t> shard_positions;
  // By row and shard index.
  std::map<uint64_t, std::map<size_t, Buffer>> sectors;
  // Packing gives every shard the version of a move, and a new seed.
  bool has_unmoved_shard = false;
};

// Zeros are the parity of zeros in every code, and a file may repeat one payload.
bool is_parity_evidence(const Buffer& parity, const Buffer& source) {
  const std::span<const uint8_t> payload(parity.data(), kSectorPayloadSize);
  return std::ranges::any_of(payload, std::identity()) &&
         !std::equal(payload.begin(), payload.end(), source.data());
}

// Reconstructs the surplus sectors of each row from the first ones, and compares them.
bool is_layout_confirmed(const RegionLayout& layout, const EncodingSample& sample) {
  bool has_evidence = false;
  for (const auto& [row, sectors] : sample.sectors) {
    RowBatch batch{layout, {row, row + 1}, BufferList(layout.shards.size())};
    for (size_t count = 0; const auto& [index, sector] : sectors) {
      batch.shards[index] =
          ++count <= layout.data_shard_count ? sector : Buffer::allocate_zeroed(kSectorSize);
    }
    const RebuiltRows rebuilt = rebuild_rows(batch);
    for (const auto& [index, sector] : sectors) {
      if (rebuilt.rebuilt_rows[index].is_empty()) continue;
      if (!std::equal(sector.data(), sector.data() + kSectorSize, rebuilt.shards[index].data())) return false;
      has_evidence |= layout.data_shard_count == 1 || is_parity_evidence(sector, sectors.begin()->second);
    }
  }
  return has_evidence;
}

}  // namespace

std::optional<InferredLayout> infer_layout(RegionId id, const std::vector<SampledShard>& shards,
                                           uint32_t fault_tolerance, bool allows_replication) {
  std::map<uint32_t, EncodingSample> samples;
  for (size_t position = 0; position < shards.size(); ++position) {
    for (const auto& [row, sector] : shards[position].sectors) {
      const std::optional<SectorOrigin> origin = find_sector_origin(sector, id, row);
      if (!origin) continue;
      EncodingSample& sample = samples[origin->checksum_seed];
      sample.shard_positions[origin->shard_index] = position;
      sample.sectors[row][origin->shard_index] = sector;
      sample.has_unmoved_shard |= shards[position].version <= kFirstShardVersion;
    }
  }
  for (const auto& [seed, sample] : samples) {
    if (!sample.has_unmoved_shard) continue;
    const size_t last_index = sample.shard_positions.rbegin()->first;
    for (uint32_t count = allows_replication ? 1 : 2; count < sample.shard_positions.size(); ++count) {
      const size_t width = std::max<size_t>(count + fault_tolerance, last_index + 1);
      if (width > count + kMaxShardsPerGroup * fault_tolerance || width > kMaxShardCount ||
          !is_layout_confirmed({id, kMaxRowCount, count, seed, std::vector<Shard>(width)}, sample)) {
        continue;
      }
      InferredLayout layout{count, seed, std::vector<std::optional<size_t>>(width)};
      for (const auto& [index, position] : sample.shard_positions) layout.shards[index] = position;
      return layout;
    }
  }
  return std::nullopt;
}

}  // namespace gyrefs::space
