#pragma once

#include <map>
#include <vector>

#include "fuse/caller/caller_thread.h"
#include "fuse/channel/request.h"
#include "runtime/synchronization.h"

namespace gyrefs::fuse {

// A set of FUSE opcodes, with one bit for each.
using OpcodeSet = uint64_t;

// Identifies one sendfile call of a thread.
struct SendfileCall {
  bool operator==(const SendfileCall&) const = default;

  SystemCall registers;
  // The thread's count of finished reading calls, which includes sendfile.
  uint64_t finished_call_count = 0;
};

// The arguments of a call that resolves a path. They are equal throughout that call, and in a loop of equal
// calls.
struct PathCall {
  bool operator==(const PathCall&) const = default;

  SystemCall registers;
  // The first path of the call.
  std::string path;
};

// A call that has stalled, and whose later requests equal those of a loop of calls.
struct AmbiguousCall {
  TimePoint start_time;
  // The time since start_time without a request in progress.
  Duration idle_time{};
};

// What may have ended a call between two requests, although their opcodes can follow each other.
struct CallBoundaries {
  // The requests that can be the first of a call. Each ".." and the second path of a call count too.
  int first_request_count = 0;
  int symlink_count = 0;
  // The time without a request in progress.
  Duration idle_time{};
};

// What CallTimer knows about the latest system call of one thread.
struct CallState {
  // The thread's next request is the first of a call.
  void end_sendfile_call() {
    sendfile_call.reset();
    continuing_opcodes = 0;
  }

  // The next two methods take the result of an inspection, which may show that the call has ended.
  void record_path_call(std::optional<PathCall> current);
  // Precedes a page READ. `read_count` is the thread's count of finished reading calls, or nullopt in a page
  // fault.
  void record_page_reader(std::optional<uint64_t> read_count);
  // True if the page READ `request` would share the timeout of a stall, although its call may have ended.
  bool may_follow_stalled_page_read(const Request& request) const;

  // The closes of the thread's exit share the timeout of this call. A killed process would otherwise wait for
  // two.
  void continue_in_exit() { continuing_opcodes |= OpcodeSet{1} << FUSE_FLUSH; }
  bool has_stalled() const { return stall_end > start_time; }

  // The call's timeout counts from this time.
  TimePoint start_time = TimePoint::min();
  // The arrival of the call's first request. An earlier start_time is a guess.
  TimePoint first_request_time = TimePoint::min();
  // The end of the call's last stall.
  TimePoint stall_end = TimePoint::min();
  // The end of the call's last stalled request, plus the duration of its later requests that can hold a lock.
  std::optional<TimePoint> lock_stall_end;
  // The time of the last reply to the thread.
  TimePoint reply_time = TimePoint::min();
  // The requests that can follow that reply in the same system call.
  OpcodeSet continuing_opcodes = 0;
  // Of the last request. For a LOOKUP, the node id is that of the reply, or 0.
  uint32_t opcode = 0;
  uint64_t node_id = 0;
  // Since start_time or stall_end, whichever is later.
  CallBoundaries boundaries;
  // The node id that execve has opened last, until the new program makes a call of its own.
  uint64_t executed_node_id = 0;
  // The earlier calls that may still be in progress, oldest first.
  std::vector<AmbiguousCall> ambiguous_calls;
  // Set by CallTracker for a stalled sendfile. Every request then belongs to this call.
  std::optional<SendfileCall> sendfile_call;
  // Set by CallTracker after a slow request of a path resolution.
  std::optional<PathCall> path_call;
  // The number of further requests that look like the first of a call, and that "." or ".." in path_call
  // explain.
  int dot_component_count = 0;
  // From the last record_page_reader.
  std::optional<uint64_t> finished_read_count;
  // The last request has failed.
  bool has_failed_request = false;
  // Set by CallTracker for a WRITE of splice that stalls or follows such a stall: the inode number of the
  // pipe whose mutex the thread holds.
  std::optional<uint64_t> pipe_inode;
};

// True for a LOOKUP, and for the GETATTR of a permission check.
bool is_path_step(const Request& request);

// A request in progress, whose caller may hold a kernel lock.
struct PendingRequest : ListHook {
  ~PendingRequest() {
    if (finished != nullptr) finished->set();
  }

  TimePoint deadline;
  // Created when another request waits for this one.
  std::shared_ptr<Event> finished;
};

// Gives each system call one timeout, however many requests it makes (journal/system-call-deadline.md).
//
// The kernel does not say which requests form a call, or how long a caller has waited for one of its locks.
// So a request shares the timeout of its thread's earlier requests if CallState::sendfile_call is set, or if
// their opcodes can follow each other in one call and they are too few for a loop of calls. If the stall of
// another thread has just ended, the request may have waited for that thread's kernel lock. Its timeout then
// counts from the start of that call, or from the last reply to its own thread if that is later.
//
// A path with many ".." causes the same requests as a loop of calls. CallState::path_call tells them apart
// unless the calls are equal. After a stall, such a request gets the rest of the stalled call's timeout, and
// at least the grace period, so it fails only if it stalls too.
class CallTimer {
 public:
  // A wait of at least this duration is a stall, and two stalls with at most this time between them are
  // consecutive.
  static constexpr Duration kStallDuration = 1s;

  explicit CallTimer(Duration timeout);

  // Shows that the daemon runs. A gap of kStallDuration between two calls is a pause, in which requests may
  // have waited in the kernel's queue.
  void record_heartbeat(TimePoint now);
  // Returns the deadline of `request`. `call` belongs to its thread.
  TimePoint begin_request(const Request& request, CallState& call, TimePoint now);
  // Records the reply to a request that has waited since `begin`.
  void end_request(const Request& request, const Reply& reply, CallState& call, TimePoint begin,
                   TimePoint now);

  // True if a WRITE at `now` may have waited for the mutex of a pipe, so that it needs CallState::pipe_inode.
  bool has_recent_splice_stall(TimePoint now) const;

  // Lists `pending` until its destruction, if the caller of `request` may hold a kernel lock.
  void add_pending_request(const Request& request, PendingRequest& pending);
  // The daemon cannot fail a call that waits for a kernel lock. So if `request` resolves a path and has
  // stalled since `begin`, it must not be answered while a possible lock holder can outlast the timeout of
  // its call. Returns an event for the end of each such request.
  std::vector<std::shared_ptr<Event>> find_later_lock_holders(const Request& request, TimePoint begin,
                                                              TimePoint now);

 private:
  struct Stall {
    TimePoint call_start;
    TimePoint end;
    // Set for a WRITE or FSYNC.
    std::optional<InodeId> written_inode;
    std::optional<uint64_t> pipe_inode;
  };

  // Returns the earliest time since which a request of `now` counts as having waited for a pause, or `now`.
  TimePoint find_pause_start(TimePoint now);
  // Returns the earliest start of a call that may have released a kernel lock just before `now`, or `now`.
  TimePoint find_lock_holder_start(const Request& request, const CallState& call, TimePoint now);
  // True if a WRITE of `inode` that has arrived at `begin` may have waited for the end of a stall.
  bool is_queued_behind_stall(InodeId inode, TimePoint begin) const;
  void update_write_stall(const Request& request, const CallState& call, TimePoint begin, TimePoint now);

  // Returns true if every call that began at `start_time` has been failed by `now`.
  bool has_expired(TimePoint start_time, TimePoint now) const {
    return now > start_time + timeout_ + 2 * grace_period_ + kStallDuration;
  }
  bool has_recent_timeout(const Request& request, TimePoint now) const;

  const Duration timeout_;
  // The least time for a request of a call that has used up timeout_, unless the request is bound to stall.
  const Duration grace_period_;
  IntrusiveList<PendingRequest> pending_requests_;
  std::optional<TimePoint> heartbeat_time_;
  std::optional<Stall> last_pause_;
  std::vector<Stall> recent_stalls_;
  // The last write of each inode that has stalled, or was queued behind a stall. After its reply it keeps the
  // inode lock while it waits for the pages of READs, so its stall ends with theirs.
  std::map<InodeId, Stall> write_stalls_;
  // The time of the last timeout under each kernel lock, by inode.
  std::map<InodeId, TimePoint> timeout_times_;
};

}  // namespace gyrefs::fuse
