#pragma once

#include "bench/forecast_workload.h"
#include "bench/rank_outcome.h"
#include "bench/worker.h"

namespace gyrefs::bench {

// The system calls of one rank, or of the monitor, in a forecast cycle. Each public method is one task.
class ForecastWorker {
 public:
  ForecastWorker(Worker& worker, const ForecastWorkload& workload);

  Status create_directory();
  Status write_terrain();
  Status read_terrain();
  // Creates the checkpoint and the log if this is the rank `creator_rank`.
  Status create_checkpoint(uint64_t creator_rank);
  Status write_checkpoint();
  // Polls the size of the checkpoint and tails the log, until the coordinator stops it.
  Status monitor_checkpoint();
  Status report_outcome();
  // `outcomes` has the result of report_outcome of each rank.
  Status set_outcomes(std::vector<RankOutcome> outcomes);
  Status verify_checkpoint();
  // Also removes the log.
  Status remove_checkpoint();
  Status remove_directory();

 private:
  Status write_step(uint64_t step, const File& checkpoint, const std::optional<File>& log,
                    OutcomeFile& outcome_file);
  Status verify_size(const File& file, uint64_t writer_rank) const;
  Status verify_header(const File& file);
  // Checks that an unacknowledged write has taken effect completely or not at all.
  Status verify_atomicity(const File& file, const DataPattern& pattern, Range range);
  Status verify_log() const;
  Status write_range(const char* operation_name, const File& file, const DataPattern& pattern, Range range);
  Status verify_range(const char* operation_name, const File& file, const DataPattern& pattern, Range range);
  Result<LogReader> open_log_reader() const;

  Worker& worker_;
  uint64_t rank_;
  ForecastWorkload workload_;
  ForecastLayout layout_;
  std::vector<Range> regions_;
  DataPattern region_pattern_;
  std::vector<char> buffer_;
  std::vector<RankOutcome> outcomes_;
};

}  // namespace gyrefs::bench
