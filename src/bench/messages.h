#pragma once

#include <map>

#include "bench/channel.h"

// The messages of a benchmark. The Coordinator has one connection to the Relay of each mount, and a Relay has
// one to each Worker of its mount. No message grows with the product of two rank counts.
namespace gyrefs::bench {

// From a Relay to the Coordinator, at the start.
struct Greeting {
  uint64_t first_rank = 0;
  uint64_t end_rank = 0;
  // The parameters that all invocations must agree on.
  Json signature;

  NLOHMANN_DEFINE_TYPE_INTRUSIVE(Greeting, first_rank, end_rank, signature)
};

// From the Coordinator to a Relay, and from that to a Worker.
struct Command {
  // Ends the task of the monitor.
  static constexpr const char* kStopTask = "stop";
  static constexpr const char* kExitTask = "exit";

  Status get_exit_status() const { return exit_error.empty() ? Status() : make_error(EIO, exit_error); }

  std::string task;
  // The ranks that run the task, each with its argument.
  std::map<uint64_t, Json> arguments;
  // With kExitTask: empty if the benchmark has succeeded.
  std::string exit_error;

  NLOHMANN_DEFINE_TYPE_INTRUSIVE(Command, task, arguments, exit_error)
};

// Of the current task of one rank.
struct RankResult {
  void set_error(const Status& status) {
    error_number = get_error_number(status);
    error = std::string(status.message());
  }

  uint64_t rank = 0;
  uint64_t progress = 0;
  bool is_final = false;
  int error_number = 0;
  std::string error;
  Json value;

  NLOHMANN_DEFINE_TYPE_INTRUSIVE(RankResult, rank, progress, is_final, error_number, error, value)
};

// From a Relay to the Coordinator.
struct RelayReport {
  // The sum over the ranks of the current task.
  uint64_t progress = 0;
  // The final results since the previous report.
  std::vector<RankResult> results;

  NLOHMANN_DEFINE_TYPE_INTRUSIVE(RelayReport, progress, results)
};

}  // namespace gyrefs::bench
