#include <absl/cleanup/cleanup.h>

#include "fuse/conversions.h"
#include "fuse/session.h"

namespace gyrefs::fuse {
namespace {

// The RELEASE that ends a flock lock is sent after close has returned. A non-blocking flock therefore waits
// this long before it reports a conflict.
constexpr Duration kReleaseGracePeriod = 200ms;
constexpr size_t kMaxUnmatchedInterruptCount = 256;

Task<> set_event_at(Runtime& runtime, TimePoint deadline, std::shared_ptr<Event> event) {
  co_await runtime.sleep_until(deadline);
  event->set();
}

// An interrupted caller cannot be killed before it has its answer, even if no token server answers.
Task<Status> fail_after_cancellation(Environment environment, std::shared_ptr<Event> cancellation) {
  co_await cancellation->wait();
  co_await environment.runtime.sleep_for(environment.config.operation_timeout);
  co_return make_error(EIO, "the cancellation of a lock request timed out");
}

}  // namespace

Task<Reply> Session::test_lock(const Request& request) {
  const auto input = request.get_argument<fuse_lk_in>();
  CO_ASSIGN_OR_RETURN(const FileHandle file, files_.find_handle(input.fh));
  CO_ASSIGN_OR_RETURN(
      const std::optional<FileLock> conflict,
      co_await call(&FileSystem::find_conflicting_lock, file, decode_lock(file.inode, input)));
  co_return make_reply(encode_lock(conflict));
}

Task<Reply> Session::set_lock(const Request& request) {
  const auto input = request.get_argument<fuse_lk_in>();
  CO_ASSIGN_OR_RETURN(const FileHandle file, files_.find_handle(input.fh));
  const FileLock lock = decode_lock(file.inode, input);
  const uint64_t unique = request.header.unique;
  Status status;
  if (request.header.opcode == FUSE_SETLKW && lock.mode != TokenMode::kNone) {
    status = co_await wait_for_lock(unique, file, lock, TimePoint::max());
  } else {
    status = co_await call(&FileSystem::set_lock, file, lock, nullptr);
    if (lock.family == LockFamily::kFlock && get_error_number(status) == EAGAIN) {
      status =
          co_await wait_for_lock(unique, file, lock, environment_.runtime.get_time() + kReleaseGracePeriod);
      if (get_error_number(status) == EINTR) status = make_error(EAGAIN);
    }
  }
  // Without a pending signal, the kernel would return its internal ERESTARTSYS to the application.
  if (is_shutting_down_ && get_error_number(status) == EINTR) status = make_error(ENOTCONN);
  // After a timeout the lock may still be granted.
  if (lock.mode != TokenMode::kNone && (status.ok() || get_error_number(status) == EIO)) {
    files_.add_lock_owner(input.fh, {lock.family, lock.owner});
  }
  co_return make_empty_reply(status);
}

Task<Status> Session::wait_for_lock(uint64_t unique, FileHandle file, FileLock lock, TimePoint deadline) {
  const auto cancellation = std::make_shared<Event>();
  if (is_shutting_down_ || std::erase(unmatched_interrupts_, unique) > 0) cancellation->set();
  lock_waits_[unique] = cancellation;
  const absl::Cleanup end_wait = [this, unique] { lock_waits_.erase(unique); };
  const bool has_deadline = deadline != TimePoint::max();
  TaskGroup timer(environment_.runtime);
  if (has_deadline) timer.spawn(set_event_at(environment_.runtime, deadline, cancellation));
  const auto request_lock = [=](FileSystem& file_system) {
    return file_system.set_lock(file, lock, cancellation.get());
  };
  co_return co_await run_until_first(
      environment_.runtime,
      has_deadline ? node_.run(request_lock) : node_.run(request_lock, TimePoint::max()),
      fail_after_cancellation(environment_, cancellation));
}

Task<Status> Session::release_locks(FileHandle file, OpenFileTable::LockOwner owner) {
  co_return co_await call(&FileSystem::set_lock, file,
                          FileLock{.inode = file.inode, .family = owner.first, .owner = owner.second},
                          nullptr);
}

Task<> Session::release_locks_in_background(FileHandle file, OpenFileTable::LockOwner owner) {
  (co_await release_locks(file, owner)).IgnoreError();
}

// The kernel restarts a lock call after EINTR unless a signal handler ran, so an interrupt without a signal
// does no harm. Other requests are not interrupted, since their effect would be in doubt.
void Session::interrupt_request(uint64_t unique) {
  if (const auto wait = lock_waits_.find(unique); wait != lock_waits_.end()) {
    wait->second->set();
    return;
  }
  if (unmatched_interrupts_.size() >= kMaxUnmatchedInterruptCount) unmatched_interrupts_.pop_front();
  unmatched_interrupts_.push_back(unique);
}

}  // namespace gyrefs::fuse
