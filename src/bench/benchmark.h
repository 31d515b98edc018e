#pragma once

#include "bench/coordinator.h"

namespace gyrefs::bench {

// The ranks that one invocation runs, and its relation to the invocations on other machines.
struct RunOptions {
  std::vector<std::filesystem::path> mounts;
  uint64_t ranks_per_mount = 1;
  // With fewer than ranks_per_mount, each process runs its ranks one after another.
  uint64_t max_processes_per_mount = UINT64_MAX;
  // The invocation with rank 0 is the coordinator, and decides the workload.
  uint64_t first_rank = 0;
  // The sum over all invocations. 0 means that this is the only one.
  uint64_t rank_count = 0;
  Address coordinator_address{"127.0.0.1", 0};
  bool prints_json = false;
  // A local file for the calls of this invocation's workers. Empty records none.
  std::filesystem::path timeline_path;

  uint64_t get_processes_per_mount() const { return std::min(ranks_per_mount, max_processes_per_mount); }
  uint64_t get_local_rank_count() const { return mounts.size() * ranks_per_mount; }
  uint64_t get_total_rank_count() const { return rank_count == 0 ? get_local_rank_count() : rank_count; }
};

struct Report {
  Json values = Json::object();
  // The same figures as text.
  std::vector<std::string> lines;
  // Every written byte was read back and compared.
  bool includes_verification = false;
};

struct Benchmark {
  std::string name;
  // The argument of make_tasks on every machine.
  Json workload;
  bool has_monitor = false;
  Worker::TaskFactory make_tasks;
  // Runs the tasks in order.
  std::function<Result<Report>(Coordinator&)> coordinate;
};

// Forks this invocation's workers. The coordinator also prints the report on standard output.
// Fails after a failed system call or a wrong result on any machine. The caller has only one thread.
Status run_benchmark(const Benchmark& benchmark, const RunOptions& options);

}  // namespace gyrefs::bench
