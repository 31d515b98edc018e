#pragma once

#include <random>

#include "bench/history/record.h"
#include "bench/history/recorder.h"

namespace gyrefs::bench {

// Issues and records random POSIX calls on one mount. After any error it reopens all of its files.
class RecordingClient {
 public:
  static Status create_files(const std::filesystem::path& directory);

  RecordingClient(const RecordOptions& options, size_t mount_index, Recorder& recorder);

  // Makes a few calls of one workload.
  Status run_random_step();
  Status run_final_pass();
  Status close_files();

 private:
  using Step = Status (RecordingClient::*)();

  Status run_overwrite_step();
  Status run_truncate_step();
  Status run_checkpoint_step();
  Status run_append_step();
  Status run_namespace_step();
  Status run_counter_step();
  // Writes, reads, stats or syncs within the first `span` cells.
  Status access_randomly(const std::string& name, uint64_t span);
  Status read_all_files();
  // Opens the directory if need be, runs `step`, and drops every descriptor after a failure.
  Status run_step(Step step);

  // Offsets, counts and sizes are in cells.
  Status write_cells(const std::string& name, uint64_t offset, uint64_t count,
                     std::optional<uint64_t> predecessor_id = {});
  Result<std::vector<CellRun>> read_cells(const std::string& name, uint64_t offset, uint64_t count);
  Result<uint64_t> get_size(const std::string& name);
  Status sync_file(const std::string& name);
  Status close_file(const std::string& name);

  // In the history, a name is a file of one cell: a rename to it is a write, and an unlink is a truncation.
  Status replace_name(const std::string& name);
  Status read_name(const std::string& name);

  Result<File*> get_file(const std::string& name);
  std::filesystem::path get_path(const std::string& name) const;
  std::span<char> get_buffer(uint64_t cell_count);
  uint64_t get_random_below(uint64_t limit);
  // Returns a number in [1, limit], with a uniform logarithm.
  uint64_t get_random_count(uint64_t limit);

  const RecordOptions& options_;
  size_t mount_index_;
  Recorder& recorder_;
  uint64_t max_cell_count_;
  std::vector<Step> steps_;
  std::mt19937_64 generator_{std::random_device()()};
  std::vector<char> buffer_;
  std::optional<File> directory_;
  std::map<std::string, File> files_;
  uint64_t checkpoint_step_ = 0;
  bool is_log_full_ = false;
};

}  // namespace gyrefs::bench
