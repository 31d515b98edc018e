#pragma once

#include <map>
#include <set>

#include "token/shard_client.h"

namespace gyrefs::token {

// Finds the cycles among the blocking POSIX lock requests of all nodes and files, by edge chasing. A probe
// goes from a request to its server, from there to the nodes of the conflicting holders, and on through the
// requests of those processes. The latest request of a cycle fails. See docs/internals/tokens.md.
class DeadlockDetector {
 public:
  // The parameter is a FileLock::process_key.
  using LockPredicate = std::function<bool(uint64_t)>;

  DeadlockDetector(Runtime& runtime, Incarnation incarnation, ShardClient& shards, LockPredicate has_locks)
      : runtime_(runtime), incarnation_(incarnation), shards_(shards), has_locks_(std::move(has_locks)) {}

  // Runs while the kAcquire `request` of `process_key` waits. Returns only if it must fail with EDEADLK.
  Task<> wait_for_deadlock(uint64_t process_key, TokenMessage request);
  // The next request of `process_key` probes at once, since a periodic signal may end each of its waits
  // early.
  void record_interruption(uint64_t process_key);
  // `probe` has reached a lock of `process_key`.
  void forward_probe(uint64_t process_key, const DeadlockProbe& probe);

 private:
  struct Wait {
    TokenMessage request;
    // The latest probe that this request has started.
    DeadlockProbe probe;
    // The latest round that has been forwarded, by initiator and wait id.
    std::map<std::pair<Incarnation, uint64_t>, uint64_t> forwarded_rounds;
    // The current round at the first return of each path hash.
    std::map<uint64_t, uint64_t> cycle_rounds;
    Event deadlocked;
  };

  void send_probe(const Wait& wait, DeadlockProbe probe);
  void start_round(Wait& wait, uint64_t trigger_id = 0);
  void record_cycle(Wait& wait, const DeadlockProbe& probe);

  Runtime& runtime_;
  const Incarnation incarnation_;
  ShardClient& shards_;
  const LockPredicate has_locks_;
  uint64_t next_wait_id_ = 1;
  std::set<uint64_t> interrupted_process_keys_;
  // By process key. A wait owns this map too, because its coroutine may outlive the detector.
  std::shared_ptr<std::multimap<uint64_t, Wait*>> waits_ = std::make_shared<std::multimap<uint64_t, Wait*>>();
};

}  // namespace gyrefs::token
