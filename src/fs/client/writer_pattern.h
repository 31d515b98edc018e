#pragma once

#include <optional>

#include "fs/mapping.h"

namespace gyrefs::fs {

// The position in a region at which a writer stores its next write.
struct WritePosition {
  bool is_start_of(const Mapping& mapping) const {
    return mapping.kind == Mapping::Kind::kExtent && mapping.region == region &&
           mapping.region_offset == region_offset;
  }

  RegionId region = space::kLostRegion;
  uint64_t region_offset = 0;
};

// The reader will probably continue with the mapping in `file_range` that starts at `position`.
struct MappingSearch {
  WritePosition position;
  Range file_range;
};

// Recognizes a handle that reads the writes of one node in their order, and skips those of the other nodes,
// as a rank does that restarts from a checkpoint. No stride predicts such reads if the sizes vary, but they
// are adjacent in the writer's regions. It affects only performance. See docs/internals/reads.md.
class WriterPattern {
 public:
  // `mappings` are those of a read, in ascending order.
  std::optional<MappingSearch> predict_next_read(const std::vector<Mapping>& mappings);

 private:
  Range last_range_;
  WritePosition next_position_;
  // Rises with each read that starts at next_position_, and falls with any other.
  int match_score_ = 0;
  // Moving averages of the size of a read, and of the bytes that are skipped before it.
  double mean_size_ = 0;
  double mean_gap_ = 0;
};

}  // namespace gyrefs::fs
