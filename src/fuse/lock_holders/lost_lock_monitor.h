#pragma once

#include <functional>
#include <map>

#include "fs/node.h"
#include "fuse/caller/call_tracker.h"
#include "fuse/lock_holders/holder_search.h"

namespace gyrefs::fuse {

// The lost locks of a mount, which stop it. Reports them, and terminates their holders after
// Config::lost_lock_timeout. See docs/internals/lost-locks.md. Event loop only.
class LostLockMonitor {
 public:
  // `handle_release` gets the key of each adopted lock that no process has any more.
  LostLockMonitor(const Environment& environment, fs::Node& node, CallTracker& calls,
                  std::function<void(uint64_t)> handle_release);

  // An adopted lock has no `file_number`. It is on the dead mount of an earlier daemon, where only a search
  // shows its release.
  void add_lock(uint64_t key, const LockHolder& holder, std::optional<uint64_t> file_number);
  void remove_lock(uint64_t key);
  bool has_lock(uint64_t key) const { return locks_.contains(key); }
  // True while a lost lock or a signalled process exists.
  bool is_mount_stopped() const { return !locks_.empty() || !signalled_processes_.empty(); }
  // If only a search can show the end of the stop, waits for a new one. A holder may have exited just before.
  Task<> wait_for_search(TimePoint deadline);

 private:
  struct LostLock : SearchedLock {
    bool is_adopted() const { return !file_number; }

    TimePoint termination_time;
    // The result of the last search that has found one.
    std::optional<FoundProcess> first_holder;
    // A search has found a certain holder, which may not have finished its exit.
    bool has_certain_holder = false;
  };

  struct SignalledProcess {
    FoundProcess process;
    // 0 until the first signal.
    int last_signal_number = 0;
    TimePoint kill_time;
  };

  Task<> monitor_holders();
  Task<> search_holders();
  void apply_search_result(const std::map<uint64_t, SearchedLock>& searched_locks,
                           const HolderSearchResult& result);
  Task<> send_due_signals();
  std::string describe_stop() const;

  Environment environment_;
  fs::Node& node_;
  CallTracker& calls_;
  std::function<void(uint64_t)> handle_release_;
  std::map<uint64_t, LostLock> locks_;
  std::map<ProcessIdentity, SignalledProcess> signalled_processes_;
  uint64_t started_search_count_ = 0;
  uint64_t finished_search_count_ = 0;
  // The next search starts at once while this is above started_search_count_.
  uint64_t requested_search_count_ = 0;
  Condition search_requested_;
  Condition search_finished_;
  TaskGroup tasks_;
};

}  // namespace gyrefs::fuse
