#pragma once

#include <optional>

#include "bench/channel.h"
#include "bench/file.h"

namespace gyrefs::bench {

// A prefix of the calls that one rank makes in a checkpoint.
struct CheckpointPosition {
  uint64_t region_count = 0;
  uint64_t header_count = 0;
  uint64_t record_count = 0;
  // The end of the last region.
  uint64_t end_offset = 0;

  bool operator==(const CheckpointPosition&) const = default;
  NLOHMANN_DEFINE_TYPE_INTRUSIVE(CheckpointPosition, region_count, header_count, record_count, end_offset)
};

// The two positions differ by at most one call, which failed or never returned, and may have taken effect.
struct RankOutcome {
  CheckpointPosition acknowledged;
  CheckpointPosition attempted;

  NLOHMANN_DEFINE_TYPE_INTRUSIVE(RankOutcome, acknowledged, attempted)
};

// Keeps the RankOutcome of a running rank in a local file, which outlives the process. The file is not
// synced.
class OutcomeFile {
 public:
  // An empty `path` stores nothing.
  static Result<OutcomeFile> create(const std::filesystem::path& path);
  static Result<RankOutcome> load(const std::filesystem::path& path);

  // Stores `position` as attempted, runs `call`, and stores it as acknowledged if that succeeds.
  Status record_call(const CheckpointPosition& position, const std::function<Status()>& call);

 private:
  Status store_outcome() const;

  std::optional<File> file_;
  RankOutcome outcome_;
};

}  // namespace gyrefs::bench
