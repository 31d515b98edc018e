#pragma once

#include <set>

#include "bench/messages.h"
#include "bench/worker.h"

namespace gyrefs::bench {

// Connects the Workers of one mount to the Coordinator. It forwards the commands, and merges the results, so
// that the coordinator's descriptors and messages depend only on the number of mounts.
class Relay {
 public:
  // The ranks from `first_rank` on are dealt to `workers` in turn.
  Relay(Channel coordinator, std::vector<Channel> workers, uint64_t first_rank);

  // Serves commands until one ends the benchmark. Fails if the benchmark does.
  Status run();

 private:
  size_t get_worker_index(uint64_t rank) const { return (rank - first_rank_) % workers_.size(); }
  void forward_command(Command command);
  void receive_result(size_t worker_index);
  void record_result(RankResult result);
  // Gives each pending rank of the worker a result with `error`.
  void fail_pending_ranks(size_t worker_index, const Status& error);

  Channel coordinator_;
  std::vector<Channel> workers_;
  uint64_t first_rank_;
  // By worker index: the ranks whose final result of the current task is missing.
  std::map<size_t, std::set<uint64_t>> pending_ranks_;
  std::map<uint64_t, uint64_t> progress_by_rank_;
  RelayReport report_;
  Clock::time_point next_report_time_ = Clock::time_point::max();
};

}  // namespace gyrefs::bench
