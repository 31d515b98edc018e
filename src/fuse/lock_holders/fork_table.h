#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "base/types.h"

namespace gyrefs::fuse {

// A process or thread that had `id` at `time` of CLOCK_BOOTTIME. One that reuses the id starts later. The id
// is 0 outside the PID namespace of the daemon.
struct TaskIdentity {
  uint64_t id = 0;
  TimePoint time;
};

// ForkRecorder stores its bytes.
struct ForkRecord {
  TaskIdentity child;
  // Has forked `child`, or an ancestor of it that has exited, at ancestor.time. The id is 0 if it is unknown.
  TaskIdentity ancestor;
};

// The original ancestors of processes, which /proc no longer shows after the exit of a parent. Thread-safe.
class ForkTable {
 public:
  // Requires the order of the forks.
  void add_record(const ForkRecord& record);
  // Returns the ForkRecord::ancestor of the last child that got process.id until process.time. Returns
  // nullopt if there is none, or if its fork precedes `min_fork_time`.
  std::optional<TaskIdentity> find_ancestor(TaskIdentity process, TimePoint min_fork_time) const;
  // Returns the result of find_ancestor, followed by its recorded ancestors.
  std::vector<TaskIdentity> list_ancestors(TaskIdentity process, TimePoint min_fork_time) const;
  // Returns ForkRecord::child.time of the last child that got `process_id`.
  std::optional<TimePoint> find_fork_time(uint64_t process_id) const;
  // Removes the processes that have exited, except for `retained_processes`, and links their descendants to
  // their ancestors. Returns the remaining records, in an order for add_record. Must not overlap another
  // change.
  std::vector<ForkRecord> remove_exited_processes(absl::FunctionRef<bool(uint64_t)> is_id_in_use,
                                                  const std::vector<TaskIdentity>& retained_processes = {});
  std::vector<uint64_t> list_child_ids() const;
  std::shared_ptr<ForkTable> copy_table() const;

 private:
  // Returns null if no child got process.id until process.time.
  const ForkRecord* find_record(TaskIdentity process) const;

  mutable std::mutex mutex_;
  // By child.id, in the order of the forks.
  absl::flat_hash_map<uint64_t, std::vector<ForkRecord>> records_;
};

}  // namespace gyrefs::fuse
