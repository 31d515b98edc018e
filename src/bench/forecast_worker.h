#pragma once

#include "bench/forecast_workload.h"
#include "bench/worker.h"

namespace gyrefs::bench {

// The system calls of one rank, or of the monitor, in a forecast cycle. Each public method is one task.
class ForecastWorker {
 public:
  ForecastWorker(Worker& worker, const ForecastWorkload& workload);

  Status create_directory();
  Status write_terrain();
  Status read_terrain();
  Status write_checkpoint();
  // Polls the size of the checkpoint and tails the log, until the coordinator stops it.
  Status monitor_checkpoint();
  Status verify_checkpoint();
  // Also removes the log.
  Status remove_checkpoint();
  Status remove_directory();

 private:
  Status write_range(const char* operation_name, const File& file, const DataPattern& pattern, Range range);
  Status verify_range(const char* operation_name, const File& file, const DataPattern& pattern, Range range);
  Result<LogReader> open_log_reader() const;

  Worker& worker_;
  uint64_t rank_;
  ForecastWorkload workload_;
  ForecastLayout layout_;
  std::vector<Range> regions_;
  std::vector<char> buffer_;
};

}  // namespace gyrefs::bench
