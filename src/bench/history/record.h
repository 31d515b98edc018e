#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/types.h"

namespace gyrefs::bench {

struct RecordOptions {
  static std::vector<std::string> get_all_workloads() {
    return {"overwrite", "truncate", "checkpoint", "append", "namespace", "counter"};
  }

  std::vector<std::filesystem::path> mounts;
  std::filesystem::path output_path;
  // Below each mount. Every write that its files have received must be in the checked history.
  std::string directory_name = "record";
  std::vector<std::string> workloads = get_all_workloads();
  uint64_t duration_us = 10'000'000;
  uint64_t step_interval_us = 0;
  bool has_final_pass = true;
  // Each write must be atomic on the file system under test.
  uint64_t max_write_size = 2 * kMiB;
  // The checkpoint is overwritten from its start when it reaches this size.
  uint64_t checkpoint_size = 128 * kMiB;
  // The clients stop appending when the log reaches this size.
  uint64_t log_size = 64 * kMiB;
  // The position of this invocation's clients in the checkpoint. A rank_count of 0 is the number of mounts.
  uint64_t first_rank = 0;
  uint64_t rank_count = 0;
};

// Forks one client for each mount, which runs the workloads until the duration ends or SIGTERM or SIGINT
// arrives. Then each mount reads all files. Errors of the file system are recorded, and are no failure.
Status record_history(const RecordOptions& options);

}  // namespace gyrefs::bench
