#pragma once

#include <map>

#include "space/row_codec.h"

namespace gyrefs::space {

// A shard that a block server has for a region.
struct SampledShard {
  DiskId disk = 0;
  uint64_t version = 0;
  RangeSet allocated_rows{};
  // By row. They may be unwritten or corrupt.
  std::map<uint64_t, Buffer> sectors{};
};

struct InferredLayout {
  uint32_t data_shard_count = 0;
  uint32_t checksum_seed = 0;
  // Indexed by shard: a position in the input, or nullopt for a shard that was not found.
  std::vector<std::optional<size_t>> shards;
};

// Derives the layout of region `id` from the sectors of `shards`, which are in ascending order of versions.
// The trailers give the seed and the shard indexes. The data shard count is the one for which the parity
// matches, so one shard more than that count is needed. A parity shard does not depend on the
// number of the others, so the layout ends with the last shard that was found, or has `fault_tolerance` of
// them.
//
// Returns nullopt unless the layout is certain and not packed, because a wrong one would read other bytes.
// Equal shards count as replicas only if `allows_replication`. Thread-safe.
std::optional<InferredLayout> infer_layout(RegionId id, const std::vector<SampledShard>& shards,
                                           uint32_t fault_tolerance, bool allows_replication);

}  // namespace gyrefs::space
