#include "fuse/caller/call_timer.h"

#include <absl/strings/str_split.h>
#include <sys/stat.h>

#include "base/timeouts.h"
#include "fuse/channel/conversions.h"
#include "fuse/node_table.h"

namespace gyrefs::fuse {
namespace {

// Stands for the mutex that the kernel holds during a rename between two directories.
constexpr InodeId kRenameLock = 0;
// After a stall, a thread with more possible first requests is taken to be in a later call.
constexpr int kMaxFirstRequestCount = 8;
// The same after the timeout, at which a wrong guess fails a healthy call.
constexpr int kMaxLateFirstRequestCount = 2;
// A call may have begun at the end of a pause of the daemon, and must outlast the node's resumption.
constexpr Duration kMinTimeoutAfterPause = 8s;
// The request of a thread that has waited for an inode lock arrives within this time of the holder's reply.
constexpr Duration kLockHandoverDuration = 50ms;
// The kernel's limit for one path.
constexpr int kMaxSymlinkCount = 40;

constexpr OpcodeSet make_opcode_set(auto... opcodes) {
  return ((opcodes < 64 ? OpcodeSet{1} << opcodes : 0) | ...);
}

constexpr OpcodeSet kAllOpcodes = ~OpcodeSet{0};
constexpr OpcodeSet kPathOpcodes = make_opcode_set(FUSE_GETATTR, FUSE_LOOKUP);
// execve opens and reads the program and its interpreters, and closes descriptors.
constexpr OpcodeSet kExecutionOpcodes =
    kPathOpcodes | make_opcode_set(FUSE_READLINK, FUSE_OPEN, FUSE_READ, FUSE_FLUSH);
// The callers of these hold no inode lock.
constexpr OpcodeSet kUnlockedOpcodes =
    make_opcode_set(FUSE_READ, FUSE_OPEN, FUSE_OPENDIR, FUSE_FLUSH, FUSE_RELEASE, FUSE_RELEASEDIR, FUSE_GETLK,
                    FUSE_SETLK, FUSE_SETLKW, FUSE_STATFS);

// Requests of the kernel itself have no thread. The check of security.capability is answered at once, and
// belongs to the call of the next request.
bool is_timed_with_call(const Request& request) {
  return request.header.pid != 0 && !request.is_capability_check();
}

// Path resolution begins with such a request, before it takes any lock.
bool is_permission_check(const Request& request) {
  return request.header.opcode == FUSE_GETATTR &&
         (request.get_argument<fuse_getattr_in>().getattr_flags & FUSE_GETATTR_FH) == 0;
}

bool is_page_read(const Request& request) {
  return request.has_opcode(FUSE_READ) &&
         (request.get_argument<fuse_read_in>().read_flags & FUSE_READ_LOCKOWNER) == 0;
}

InodeId get_kernel_lock(const Request& request) {
  return request.has_opcode(FUSE_RENAME, FUSE_RENAME2) ? kRenameLock : request.inode;
}

std::optional<InodeId> get_written_inode(const Request& request) {
  return request.has_opcode(FUSE_WRITE, FUSE_FSYNC) ? std::optional(request.inode) : std::nullopt;
}

// Returns the node id that execve has opened last, if the successful `request` can be part of that call.
uint64_t get_executed_node_id(const Request& request, const CallState& call) {
  const fuse_in_header& header = request.header;
  if (header.opcode == FUSE_OPEN)
    return (request.get_argument<fuse_open_in>().flags & kExecutionOpenFlag) != 0 ? header.nodeid : 0;
  const bool reads_other_file =
      header.opcode == FUSE_READ && request.slot == nullptr && header.nodeid != call.executed_node_id;
  return (make_opcode_set(header.opcode) & kExecutionOpcodes) == 0 || reads_other_file
             ? 0
             : call.executed_node_id;
}

// `call` still describes the thread's previous request.
OpcodeSet get_continuing_opcodes(const Request& request, int error_number, const CallState& call) {
  // The kernel resolves the path again.
  if (error_number == ESTALE) return kAllOpcodes;
  switch (request.header.opcode) {
    case FUSE_LOOKUP:
      if (error_number == 0 || error_number == ENOENT) return kAllOpcodes;
      // The LOOKUP that revalidates a cached entry is repeated once after an error.
      return call.continuing_opcodes == make_opcode_set(FUSE_LOOKUP) ? 0 : make_opcode_set(FUSE_LOOKUP);
    case FUSE_GETATTR:
      // With O_CREAT, open looks the name up although the permission check of its directory has failed.
      if (error_number != 0) return S_ISDIR(request.node->attributes.mode) ? make_opcode_set(FUSE_LOOKUP) : 0;
      // link checks the permission for its source after the lookup of the new name.
      if (call.opcode == FUSE_LOOKUP && call.node_id == 0 && is_permission_check(request)) return kAllOpcodes;
      return S_ISDIR(request.node->attributes.mode) ? kAllOpcodes : ~kPathOpcodes;
    case FUSE_READLINK:
      return error_number == 0 ? kPathOpcodes : 0;
    case FUSE_OPEN:  // O_TRUNC follows.
      return error_number == 0 ? make_opcode_set(FUSE_SETATTR) : 0;
    case FUSE_WRITE:  // The kernel truncates the file after a failed asynchronous extension.
      return error_number != 0 ? make_opcode_set(FUSE_SETATTR) : 0;
    case FUSE_FLUSH:  // An exit closes every descriptor, and follows the wait for a lock that it interrupts.
    case FUSE_SETLKW:
      return make_opcode_set(FUSE_FLUSH);
    case FUSE_READ:
      // The page cache is filled in steps, and a failed step is repeated. A direct read or write is executed
      // at its first request.
      return is_page_read(request) ? make_opcode_set(FUSE_READ) : 0;
    default:
      return 0;
  }
}

// Returns false if the requests since the start or the last stall of `call`, with `request`, look like
// several calls. A call without a stall has used little of its timeout, so one possible first request ends
// it.
bool add_boundaries(CallState& call, const Request& request, Duration idle_time, bool is_late) {
  CallBoundaries& boundaries = call.boundaries;
  const uint32_t opcode = request.header.opcode;
  // A lookup follows the permission check of its directory, and precedes the requests for its result.
  const bool has_same_node = request.header.nodeid == call.node_id;
  const bool follows_step = has_same_node && (call.opcode == FUSE_LOOKUP ||
                                              (call.opcode == FUSE_GETATTR && opcode != FUSE_GETATTR));
  if (call.opcode == FUSE_READLINK) {
    ++boundaries.symlink_count;
  } else if (!follows_step && call.dot_component_count > 0) {
    --call.dot_component_count;
  } else if (!follows_step) {
    ++boundaries.first_request_count;
  }
  boundaries.idle_time += idle_time;
  const int max_count = !call.has_stalled() ? 0 : is_late ? kMaxLateFirstRequestCount : kMaxFirstRequestCount;
  return boundaries.first_request_count <= max_count && boundaries.symlink_count <= kMaxSymlinkCount &&
         boundaries.idle_time <= CallTimer::kStallDuration;
}

void start_call(CallState& call, TimePoint start_time, TimePoint now) {
  call.start_time = start_time;
  call.first_request_time = now;
  call.lock_stall_end.reset();
  call.boundaries = {};
  call.sendfile_call.reset();
  call.path_call.reset();
  call.dot_component_count = 0;
  call.finished_read_count.reset();
}

void end_stall(CallState& call, TimePoint time) {
  call.stall_end = time;
  call.boundaries = {};
}

}  // namespace

bool is_path_step(const Request& request) {
  return request.has_opcode(FUSE_LOOKUP) || is_permission_check(request);
}

void CallState::record_path_call(std::optional<PathCall> current) {
  if (path_call) {
    if (path_call != current) continuing_opcodes = 0;
  } else if (current) {
    for (const auto name : absl::StrSplit(current->path, '/'))
      dot_component_count += name == "." || name == ".." ? 1 : 0;
    path_call = std::move(current);
  }
}

void CallState::record_page_reader(std::optional<uint64_t> read_count) {
  // The kernel repeats a failed READ within one page fault.
  if (read_count ? finished_read_count.value_or(*read_count) != *read_count : !has_failed_request)
    continuing_opcodes = 0;
  finished_read_count = read_count;
}

bool CallState::may_follow_stalled_page_read(const Request& request) const {
  return is_page_read(request) && continuing_opcodes == make_opcode_set(FUSE_READ) && !sendfile_call &&
         (has_stalled() || !ambiguous_calls.empty());
}

CallTimer::CallTimer(Duration timeout)
    : timeout_(timeout), grace_period_(std::min(timeout / 2, kMaxGracePeriod)) {}

void CallTimer::record_heartbeat(TimePoint now) {
  const Duration gap = now - std::exchange(heartbeat_time_, now).value_or(now);
  // After a longer pause, an early failure would no longer keep any call within its timeout.
  if (gap < kStallDuration || gap >= timeout_) return;
  const Duration counted_time = std::min(gap, timeout_ - std::min(timeout_ / 2, kMinTimeoutAfterPause));
  last_pause_ = {.call_start = now - counted_time, .end = now};
}

TimePoint CallTimer::find_pause_start(TimePoint now) {
  // A request can precede the first heartbeat after a pause.
  if (heartbeat_time_) record_heartbeat(now);
  return last_pause_ && now <= last_pause_->end + kStallDuration ? last_pause_->call_start : now;
}

TimePoint CallTimer::begin_request(const Request& request, CallState& call, TimePoint now) {
  if (!is_timed_with_call(request)) return now + timeout_;
  const bool continues_call =
      call.sendfile_call || (call.continuing_opcodes & make_opcode_set(request.header.opcode)) != 0;
  if (!continues_call) {
    call.stall_end = TimePoint::min();
    call.ambiguous_calls.clear();
  }
  const bool may_have_waited_for_lock =
      continues_call || !(is_permission_check(request) || request.has_opcode(FUSE_GETXATTR));
  const TimePoint lock_wait_start =
      may_have_waited_for_lock ? find_lock_holder_start(request, call, now) : now;
  const TimePoint begin = std::max(call.reply_time, std::min(lock_wait_start, find_pause_start(now)));
  // The time outside this file system does not count, such as that in which sendfile waits for a socket.
  const Duration idle_time = continues_call ? begin - std::min(begin, call.reply_time) : Duration();
  for (AmbiguousCall& earlier : call.ambiguous_calls) earlier.idle_time += idle_time;
  if (call.sendfile_call) {
    call.start_time += idle_time;
  } else {
    const bool is_same_call =
        continues_call && add_boundaries(call, request, idle_time, now >= call.start_time + timeout_);
    if (!is_same_call && begin > call.stall_end + kStallDuration) {
      if (call.has_stalled()) call.ambiguous_calls.push_back({call.start_time, call.boundaries.idle_time});
      start_call(call, begin, now);
    }
  }
  if (now - begin >= kStallDuration) end_stall(call, now);
  if (has_expired(call.start_time, now)) start_call(call, now, now);
  std::erase_if(call.ambiguous_calls,
                [&](const AmbiguousCall& earlier) { return has_expired(earlier.start_time, now); });

  // A start that derives from other calls must fail only a call that stalls itself.
  const TimePoint limit =
      std::max(call.start_time + timeout_ + 2 * grace_period_, call.first_request_time + kStallDuration);
  // The calls that wait for one kernel lock run one at a time, so their grace periods would add up.
  const TimePoint grace_end = has_recent_timeout(request, now) ? now : std::min(now + grace_period_, limit);
  TimePoint start_time = call.start_time;
  for (const AmbiguousCall& earlier : call.ambiguous_calls)
    start_time = std::min(start_time, earlier.start_time + earlier.idle_time);
  return std::max(start_time + timeout_, grace_end);
}

void CallTimer::end_request(const Request& request, const Reply& reply, CallState& call, TimePoint begin,
                            TimePoint now) {
  if (!is_timed_with_call(request)) return;
  const int error_number = get_error_number(reply.status());
  call.continuing_opcodes = get_continuing_opcodes(request, error_number, call);
  call.executed_node_id = reply.ok() ? get_executed_node_id(request, call) : 0;
  if (call.executed_node_id != 0) call.continuing_opcodes |= kExecutionOpcodes;
  call.opcode = request.header.opcode;
  call.node_id = request.header.nodeid;
  if (call.opcode == FUSE_LOOKUP) call.node_id = reply.ok() ? decode_entry_node_id(*reply) : 0;
  call.reply_time = now;
  call.has_failed_request = !reply.ok();
  update_write_stall(request, call, begin, now);
  // The wait for a file lock is no stall. The request's deadline counts from the end or the interrupt of that
  // wait.
  if (request.header.opcode == FUSE_SETLKW) call.start_time = begin = request.deadline - timeout_;
  const bool has_timed_out = error_number == EIO && now >= request.deadline;
  if (has_timed_out) {
    std::erase_if(timeout_times_, [&](const auto& entry) { return now > entry.second + kStallDuration; });
    timeout_times_[get_kernel_lock(request)] = now;
  }
  if (has_timed_out || now - begin >= kStallDuration) {
    end_stall(call, now);
    call.lock_stall_end = now;
  } else if (call.lock_stall_end && (make_opcode_set(call.opcode) & kUnlockedOpcodes) == 0) {
    // A stalled call keeps its kernel locks during its later requests.
    *call.lock_stall_end += now - begin;
  } else {
    return;
  }
  const Stall latest{call.start_time, *call.lock_stall_end, get_written_inode(request), call.pipe_inode};
  // find_lock_holder_start never needs a stall that started later and ended earlier than this one.
  std::erase_if(recent_stalls_, [&](const Stall& stall) {
    return stall.call_start >= latest.call_start && stall.end <= latest.end &&
           (!latest.written_inode ||
            (stall.written_inode == latest.written_inode && stall.pipe_inode == latest.pipe_inode));
  });
  recent_stalls_.push_back(latest);
}

bool CallTimer::has_recent_splice_stall(TimePoint now) const {
  return std::ranges::any_of(recent_stalls_, [&](const Stall& stall) {
    return stall.pipe_inode && now <= stall.end + kStallDuration;
  });
}

void CallTimer::add_pending_request(const Request& request, PendingRequest& pending) {
  if ((make_opcode_set(request.header.opcode) & kUnlockedOpcodes) != 0) return;
  pending.deadline = request.deadline;
  pending_requests_.push_back(pending);
}

std::vector<std::shared_ptr<Event>> CallTimer::find_later_lock_holders(const Request& request,
                                                                       TimePoint begin, TimePoint now) {
  std::vector<std::shared_ptr<Event>> events;
  // The kernel repeats a LOOKUP that has timed out, and the answer may then be cached.
  const bool has_stalled = now - begin >= kStallDuration || now >= request.deadline;
  if ((make_opcode_set(request.header.opcode) & kPathOpcodes) == 0 || !has_stalled) return events;
  for (PendingRequest& pending : pending_requests_) {
    if (pending.deadline <= request.deadline + grace_period_) continue;
    if (pending.finished == nullptr) pending.finished = std::make_shared<Event>();
    events.push_back(pending.finished);
  }
  return events;
}

bool CallTimer::is_queued_behind_stall(InodeId inode, TimePoint begin) const {
  const auto precedes_request = [begin](const Stall& stall) {
    return begin <= stall.end + kLockHandoverDuration;
  };
  const auto write = write_stalls_.find(inode);
  return (write != write_stalls_.end() && precedes_request(write->second)) ||
         (last_pause_ && precedes_request(*last_pause_)) ||
         std::ranges::any_of(recent_stalls_, precedes_request);
}

void CallTimer::update_write_stall(const Request& request, const CallState& call, TimePoint begin,
                                   TimePoint now) {
  if (request.has_opcode(FUSE_WRITE)) {
    // A write that has only inherited its start would otherwise pass it on without end.
    const bool has_waited =
        now - call.first_request_time >= kStallDuration || is_queued_behind_stall(request.inode, begin);
    write_stalls_.erase(request.inode);
    if (!has_waited || now - call.start_time < kStallDuration) return;
    std::erase_if(write_stalls_,
                  [&](const auto& entry) { return has_expired(entry.second.call_start, now); });
    write_stalls_[request.inode] = {call.start_time, now, request.inode, call.pipe_inode};
  } else if (const auto stall = write_stalls_.find(request.inode); stall != write_stalls_.end()) {
    if (is_page_read(request) && now - begin >= kStallDuration && begin <= stall->second.end + kStallDuration)
      stall->second.end = now;
  }
}

TimePoint CallTimer::find_lock_holder_start(const Request& request, const CallState& call, TimePoint now) {
  std::erase_if(recent_stalls_, [&](const Stall& stall) { return now > stall.end + kStallDuration; });
  TimePoint start_time = now;
  const std::optional<InodeId> written_inode = get_written_inode(request);
  for (const Stall& stall : recent_stalls_) {
    // Writes of different files share no kernel lock, except the mutex of a pipe.
    const bool has_same_pipe = call.pipe_inode && stall.pipe_inode == call.pipe_inode;
    if (!written_inode || !stall.written_inode || stall.written_inode == written_inode || has_same_pipe)
      start_time = std::min(start_time, stall.call_start);
  }
  const auto write = write_stalls_.find(request.inode);
  const bool follows_write = write != write_stalls_.end() && now <= write->second.end + kStallDuration &&
                             (make_opcode_set(request.header.opcode) & kUnlockedOpcodes) == 0;
  return follows_write ? std::min(start_time, write->second.call_start) : start_time;
}

// FLUSH and GETXATTR hold no kernel lock while they wait.
bool CallTimer::has_recent_timeout(const Request& request, TimePoint now) const {
  const auto entry = timeout_times_.find(get_kernel_lock(request));
  return entry != timeout_times_.end() && now <= entry->second + kStallDuration &&
         !request.has_opcode(FUSE_FLUSH, FUSE_GETXATTR);
}

}  // namespace gyrefs::fuse
