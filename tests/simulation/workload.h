#pragma once

#include "fs/node.h"
#include "fs/node_instance.h"
#include "simulation/history.h"
#include "simulation/kernel_sizes.h"
#include "simulator/simulator.h"

namespace gyrefs {

struct Client;

// A handle that can read.
struct Watcher {
  const Client* client = nullptr;
  Incarnation incarnation = kNoIncarnation;
  // Valid while `incarnation` lasts.
  cluster::Membership* membership = nullptr;
};

// Counts the calls that create a snapshot of the whole file system. One that has failed may have taken
// effect.
struct SnapshotCreations {
  uint64_t started_count = 0;
  uint64_t succeeded_count = 0;
};

// One application thread on a node. It ends with the node's process.
struct Client {
  // Runs `operation` like Node::run. EIO is a violation unless the call has timed out, the session or the
  // file handle has ended, or the outcome of a change was lost with its directory.
  template <typename Operation>
  std::invoke_result_t<Operation, fs::FileSystem&> call(Operation operation,
                                                        std::function<void(Incarnation)> on_start = nullptr) {
    using OperationTask = std::invoke_result_t<Operation, fs::FileSystem&>;
    Incarnation session = node.get_session();
    const TimePoint deadline = pick_deadline();
    // `operation` refers to the caller's variables, so it must not start after the call has returned.
    const auto call_token = std::make_shared<bool>();
    auto result = co_await node.run(
        [&, weak_token = std::weak_ptr(call_token)](fs::FileSystem& file_system) {
          if (weak_token.expired()) return []() -> OperationTask { co_return make_error(EIO); }();
          session = node.get_session();
          if (on_start) on_start(node.get_incarnation());
          return operation(file_system);
        },
        deadline);
    // An expulsion can cancel `operation` before its start, which leaves both sessions unset.
    const bool is_same_session = session == current_incarnation && session != kNoIncarnation;
    if (has_error(result, EIO) && is_same_session && runtime.get_time() < deadline) {
      report_violation("a node that was not expelled got " + get_status(result).ToString());
    }
    if (!has_error(result, EIO) && on_call_result) on_call_result();
    co_return result;
  }

  // Opens `inode` unless `file` is a handle of the current incarnation. Returns false if that fails.
  Task<bool> ensure_open(InodeId inode, fs::FileHandle& file, fs::OpenMode mode = fs::OpenMode::kReadable) {
    if (file.incarnation != kNoIncarnation && file.incarnation == current_incarnation) co_return true;
    const auto opened =
        co_await call([&](fs::FileSystem& file_system) { return file_system.open(inode, mode); });
    file = opened.value_or(fs::FileHandle());
    co_return opened.ok() && file.incarnation == current_incarnation;
  }

  Task<> close(fs::FileHandle& file) {
    watchers.erase(file.inode);
    if (file.incarnation != current_incarnation) co_return;
    const fs::FileHandle closed = std::exchange(file, {});
    // A node that rejoins meanwhile has no such handle any more.
    (co_await node.run([closed](fs::FileSystem& file_system) { return file_system.close(closed); },
                       TimePoint::max()))
        .IgnoreError();
  }

  // With has_short_timeouts, most calls get a timeout between 0 and 26 s, with a uniform logarithm.
  TimePoint pick_deadline() const {
    if (!has_short_timeouts || get_random_below(4) == 0) return TimePoint::max();
    return runtime.get_time() + simulator.get_random_duration(0s, 200us * (1 << get_random_below(18)));
  }

  void report_violation(const std::string& description) const {
    violations.push_back(name + ": " + description);
  }
  uint64_t get_random_below(uint64_t bound) const { return simulator.get_random_below(bound); }

  Simulator& simulator;
  Runtime& runtime;
  fs::Node& node;
  KernelSizes& kernel;
  std::string name;
  // Node::get_session.
  const Incarnation& current_incarnation;
  std::vector<std::string>& violations;
  // One for each workload that keeps a file open.
  std::map<InodeId, fs::FileHandle> files;
  std::map<InodeId, std::shared_ptr<const Watcher>> watchers;
  // Runs when a call returns anything but EIO.
  std::function<void()> on_call_result = nullptr;
  bool has_short_timeouts = false;
  // Shared by all clients of a scenario.
  SnapshotCreations* root_snapshots = nullptr;
};

// Random operations on one part of the file system, and the check of their results.
class Workload {
 public:
  virtual ~Workload() = default;

  // Creates what the workload needs, before any fault.
  virtual Task<> set_up(Client& client) = 0;
  virtual Task<> run_operation(Client& client) = 0;
  // Observes the whole state, after the last operation.
  virtual Task<> read_final_state(Client& /*client*/) { co_return; }
  virtual void observe_view(const cluster::ClusterView& /*view*/) {}
  virtual void end_recovered_calls(const cluster::ClusterView& /*view*/) {}
  // The calls of `incarnation` that were in progress when its process died have failed.
  virtual void fail_calls(Incarnation /*incarnation*/) {}
  virtual std::optional<std::string> find_violation(uint64_t& /*incomplete_count*/) const {
    return std::nullopt;
  }

 protected:
  static Task<InodeId> create_in_root(Client& client, std::string name, uint32_t mode) {
    const auto created = co_await client.call(
        [&](fs::FileSystem& file_system) { return file_system.create(kRootInode, name, {.mode = mode}); });
    if (!created.ok()) client.report_violation("cannot create " + name + ": " + created.status().ToString());
    co_return created.ok() ? created->inode : 0;
  }
};

// Overlapping reads, writes, appends, truncations and attribute changes of one file. With
// `has_large_cells`, a write has 128 KiB to 2 MiB.
std::unique_ptr<Workload> make_file_workload(Simulator& simulator, std::string name,
                                             bool has_large_cells = false);
// Creations, links, removals, renames and listings in a small tree.
std::unique_ptr<Workload> make_namespace_workload();
// Private files that are written, unlinked while open, and verified. With `fills_disks`, they grow until
// ENOSPC.
std::unique_ptr<Workload> make_temporary_file_workload(bool fills_disks);
// Creations and attribute changes of files that other nodes remove at once.
std::unique_ptr<Workload> make_spool_workload();
// Small writes with gaps and large extended attributes, which fill a small metadata area.
std::unique_ptr<Workload> make_metadata_workload(std::string name);
// Runs of writes and appends to buffered files, with reads and fsync calls. With `has_quota`, they reach a
// limit.
std::unique_ptr<Workload> make_buffered_workload(Simulator& simulator, std::string name, bool has_quota);
// Creations, writes and removals at the hard limits of a user and a project.
std::unique_ptr<Workload> make_quota_workload();
// Changes of small trees, and snapshots of them, each of which must be one instant of the history.
std::unique_ptr<Workload> make_snapshot_workload(Simulator& simulator);
// Changes of ACLs and modes, and creations that they permit or deny.
std::unique_ptr<Workload> make_acl_workload();
// Byte-range locks, checked for mutual exclusion, also across their reclaim after an expulsion. Each starts
// below `offset_count`, and is held for less than 100 times `hold_unit`.
std::unique_ptr<Workload> make_lock_workload(std::string name, uint64_t offset_count, Duration hold_unit);

}  // namespace gyrefs
