#pragma once

#include <memory>
#include <optional>
#include <set>

#include "base/range.h"
#include "cluster/membership.h"
#include "token/mode_ranges.h"
#include "token/token.h"

namespace gyrefs::token {

struct FileLock {
  InodeId inode = 0;
  LockFamily family{};
  // Unique within a node.
  uint64_t owner = 0;
  uint32_t process_id = 0;
  // kNone unlocks.
  TokenMode mode = TokenMode::kNone;
  Range range = kWholeRange;
  // Non-zero for a POSIX lock: identifies its process on this node, for all files.
  uint64_t process_key = 0;
  // Non-null if the owner may be an open file description, and true once that is closed.
  std::shared_ptr<const bool> is_closed = nullptr;
  // If set, LockClient::set_lock calls it when the lock or unlock takes effect.
  std::function<void()> handle_change = nullptr;
  // If set, LockClient::set_lock calls it when a flock request removes the owner's previous lock.
  std::function<void()> handle_removal = nullptr;
};

// All locks of one owner on one file. `lock` identifies them.
struct HeldLocks {
  FileLock lock;
  ModeRanges ranges;
};

// Cluster-wide advisory locks, kept by the token servers. They survive a token server failover, and are
// released when their node reaches MemberState::kRecovered, and is not lapsed. Calls wait during recovery and
// do not fail for it. Every member must have a LockClient, because a new token server waits for its report.
class LockClient {
 public:
  static constexpr Duration kCancellationTimeout = 1s;

  LockClient(const Environment& environment, cluster::Membership& membership, rpc::RpcServer& server);
  ~LockClient();

  // The task of `receive_closes` ends once FileLock::is_closed is set for each close that has returned.
  void set_close_receiver(std::function<Task<>()> receive_closes);

  // Sets, converts, splits or removes the owner's lock on the range. Without `cancellation`, a conflict
  // fails with EAGAIN. With it, the call waits, and fails with EINTR if the event is set before the grant.
  // It fails with EDEADLK if it is the latest request in a cycle of waiting processes.
  // As in Linux, the upgrade of a flock lock first removes it. A call that is destroyed may still take
  // effect. A request without an answer at `deadline` (EIO), or kCancellationTimeout after its cancellation
  // (EINTR), is withdrawn: the owner keeps only what it held before.
  Task<Status> set_lock(FileLock lock, Event* cancellation = nullptr, TimePoint deadline = TimePoint::max());
  // Takes over `ranges`, which the owner of `lock` has held in one of this node's earlier `incarnations`.
  // Fails with ENOLCK, and then holds none of them, unless the server knows that no other owner has got or
  // tested one since. It must precede the owner's other requests in this incarnation, which wait for it.
  Task<Status> reclaim_locks(FileLock lock, const ModeRanges& ranges, std::set<Incarnation> incarnations);
  std::vector<HeldLocks> list_held_locks() const;
  // Takes over `locks`, which lapsed predecessors must hold until this returns. Precedes all requests.
  Task<> inherit_locks(std::vector<HeldLocks> locks);
  // Returns once every server has applied the view of `epoch`, and all earlier messages of this client.
  Task<> wait_for_servers(Epoch epoch);
  // Returns a lock of another owner that conflicts with `lock`. Its process_id is 0 if it is on another node.
  Task<std::optional<FileLock>> find_conflict(FileLock lock);
  // True if the owner holds or has requested any lock on the inode. Lets close skip the message.
  bool has_locks(InodeId inode, LockFamily family, uint64_t owner) const;

 private:
  class Implementation;

  std::unique_ptr<Implementation> implementation_;
};

}  // namespace gyrefs::token
