#include "fuse/call_timer.h"

#include <sys/stat.h>

#include "base/timeouts.h"
#include "fuse/node_table.h"

namespace gyrefs::fuse {
namespace {

// Stands for the mutex that the kernel holds during a rename between two directories.
constexpr InodeId kRenameLock = 0;

constexpr OpcodeSet make_opcode_set(uint32_t opcode) { return opcode < 64 ? OpcodeSet{1} << opcode : 0; }

constexpr OpcodeSet kAllOpcodes = ~OpcodeSet{0};
constexpr OpcodeSet kPathOpcodes = make_opcode_set(FUSE_GETATTR) | make_opcode_set(FUSE_LOOKUP);
// The callers of these hold no inode lock.
constexpr OpcodeSet kUnlockedOpcodes = make_opcode_set(FUSE_READ) | make_opcode_set(FUSE_OPEN) |
                                       make_opcode_set(FUSE_OPENDIR) | make_opcode_set(FUSE_FLUSH) |
                                       make_opcode_set(FUSE_RELEASE) | make_opcode_set(FUSE_RELEASEDIR) |
                                       make_opcode_set(FUSE_GETLK) | make_opcode_set(FUSE_SETLK) |
                                       make_opcode_set(FUSE_SETLKW) | make_opcode_set(FUSE_STATFS);

// Requests of the kernel itself have no thread. The check of security.capability is answered at once, and
// belongs to the call of the next request.
bool is_timed_with_call(const Request& request) {
  return request.header.pid != 0 && !(request.header.opcode == FUSE_GETXATTR &&
                                      request.get_string(sizeof(fuse_getxattr_in)) == "security.capability");
}

// Path resolution begins with such a request, before it takes any lock.
bool is_permission_check(const Request& request) {
  return request.header.opcode == FUSE_GETATTR &&
         (request.get_argument<fuse_getattr_in>().getattr_flags & FUSE_GETATTR_FH) == 0;
}

InodeId get_kernel_lock(const Request& request) {
  const bool is_rename = request.header.opcode == FUSE_RENAME || request.header.opcode == FUSE_RENAME2;
  return is_rename ? kRenameLock : request.inode;
}

// `previous_opcodes` is the result for the thread's previous request.
OpcodeSet get_continuing_opcodes(const Request& request, int error_number, OpcodeSet previous_opcodes) {
  // The kernel resolves the path again.
  if (error_number == ESTALE) return kAllOpcodes;
  switch (request.header.opcode) {
    case FUSE_LOOKUP:
      if (error_number == 0 || error_number == ENOENT) return kAllOpcodes;
      // The LOOKUP that revalidates a cached entry is repeated once after an error.
      return previous_opcodes == make_opcode_set(FUSE_LOOKUP) ? 0 : make_opcode_set(FUSE_LOOKUP);
    case FUSE_GETATTR:
      if (error_number != 0) return 0;
      return S_ISDIR(request.node->attributes.mode) ? kAllOpcodes : ~kPathOpcodes;
    case FUSE_READLINK:
      return error_number == 0 ? kPathOpcodes : 0;
    case FUSE_OPEN:  // O_TRUNC follows.
      return error_number == 0 ? make_opcode_set(FUSE_SETATTR) : 0;
    case FUSE_FLUSH:  // An exit closes every descriptor, and follows the wait for a lock that it interrupts.
    case FUSE_SETLKW:
      return make_opcode_set(FUSE_FLUSH);
    case FUSE_READ:
      // The page cache is filled in steps, and a failed step is repeated. A direct read or write is executed
      // at its first request.
      return (request.get_argument<fuse_read_in>().read_flags & FUSE_READ_LOCKOWNER) == 0
                 ? make_opcode_set(FUSE_READ)
                 : 0;
    default:
      return 0;
  }
}

// Records that the call has waited from `begin` to `end`.
void add_wait(CallState& call, TimePoint begin, TimePoint end) {
  if (begin > call.stall_end + CallTimer::kStallDuration) call.start_time = begin;
  if (end - begin >= CallTimer::kStallDuration) call.stall_end = end;
}

}  // namespace

CallTimer::CallTimer(Duration timeout)
    : timeout_(timeout), grace_period_(std::min(timeout / 2, kMaxGracePeriod)) {}

TimePoint CallTimer::begin_request(const Request& request, CallState& call, TimePoint now) {
  if (!is_timed_with_call(request)) return now + timeout_;
  const bool continues_call = (call.continuing_opcodes & make_opcode_set(request.header.opcode)) != 0;
  if (!continues_call) call.stall_end = TimePoint::min();
  const bool may_have_waited_for_lock = continues_call || !is_permission_check(request);
  add_wait(call, may_have_waited_for_lock ? std::max(call.reply_time, find_lock_holder_start(now)) : now,
           now);

  const TimePoint limit = call.start_time + timeout_ + 2 * grace_period_;
  // Every call that started then has been failed, so this is a later one.
  if (now > limit + kStallDuration) {
    call.start_time = now;
    return now + timeout_;
  }
  // The calls that wait for one kernel lock run one at a time, so their grace periods would add up.
  const TimePoint grace_end = has_recent_timeout(request, now) ? now : std::min(now + grace_period_, limit);
  return std::max(call.start_time + timeout_, grace_end);
}

void CallTimer::end_request(const Request& request, const Reply& reply, CallState& call, TimePoint begin,
                            TimePoint now) {
  if (!is_timed_with_call(request)) return;
  const int error_number = get_error_number(reply.status());
  call.continuing_opcodes = get_continuing_opcodes(request, error_number, call.continuing_opcodes);
  call.reply_time = now;
  // The wait for a file lock is no stall. The request's deadline counts from the end or the interrupt of that
  // wait.
  if (request.header.opcode == FUSE_SETLKW) call.start_time = begin = request.deadline - timeout_;
  if (error_number == EIO && now >= request.deadline) {
    std::erase_if(timeout_times_, [&](const auto& entry) { return now > entry.second + kStallDuration; });
    timeout_times_[get_kernel_lock(request)] = now;
  } else if (now - begin < kStallDuration) {
    return;
  }
  call.stall_end = now;
  // A stall that ended earlier and started later tells nothing more.
  std::erase_if(recent_stalls_, [&](const Stall& stall) { return stall.call_start >= call.start_time; });
  recent_stalls_.push_back({call.start_time, now});
}

void CallTimer::add_pending_request(const Request& request, PendingRequest& pending) {
  if ((make_opcode_set(request.header.opcode) & kUnlockedOpcodes) != 0) return;
  pending.deadline = request.deadline;
  pending_requests_.push_back(pending);
}

std::vector<std::shared_ptr<Event>> CallTimer::find_later_lock_holders(const Request& request,
                                                                       TimePoint begin, TimePoint now) {
  std::vector<std::shared_ptr<Event>> events;
  if ((make_opcode_set(request.header.opcode) & kPathOpcodes) == 0 || now - begin < kStallDuration)
    return events;
  for (PendingRequest& pending : pending_requests_) {
    if (pending.deadline <= request.deadline + grace_period_) continue;
    if (pending.finished == nullptr) pending.finished = std::make_shared<Event>();
    events.push_back(pending.finished);
  }
  return events;
}

TimePoint CallTimer::find_lock_holder_start(TimePoint now) {
  std::erase_if(recent_stalls_, [&](const Stall& stall) { return now > stall.end + kStallDuration; });
  return recent_stalls_.empty() ? now : recent_stalls_.front().call_start;
}

// FLUSH holds no kernel lock while it waits.
bool CallTimer::has_recent_timeout(const Request& request, TimePoint now) const {
  const auto entry = timeout_times_.find(get_kernel_lock(request));
  return entry != timeout_times_.end() && now <= entry->second + kStallDuration &&
         request.header.opcode != FUSE_FLUSH;
}

}  // namespace gyrefs::fuse
