#include "fuse/requests/lock_requests.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/syscall.h>

#include "fuse/channel/conversions.h"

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

// The timeout of a blocking request starts when its wait for the lock ends or is interrupted.
void start_timeout(const Environment& environment, Request& request) {
  request.deadline =
      std::min(request.deadline, environment.runtime.get_time() + environment.config.operation_timeout);
}

// An interrupted caller cannot be killed before it has its answer, even if the node has no lease with
// which to confirm it. LockClient has withdrawn the request by then.
Task<Status> fail_after_cancellation(const Environment& environment, std::shared_ptr<Event> cancellation,
                                     Request& request) {
  co_await cancellation->wait();
  start_timeout(environment, request);
  co_await environment.runtime.sleep_for(2 * token::LockClient::kCancellationTimeout);
  co_return make_error(EIO, "the cancellation of a lock request timed out");
}

Result<struct flock> read_lock_argument(const CallerThread& thread) {
  ASSIGN_OR_RETURN(const SystemCall call, thread.get_system_call());
  if (call.number != SYS_fcntl) return make_error(ENOLCK);
  ASSIGN_OR_RETURN(const auto arguments, thread.read_array<struct flock>(call.arguments[2], 1));
  if (arguments.empty()) return make_error(EFAULT);
  return arguments.front();
}

// The kernel resolves l_whence = SEEK_END against its cached size, without a request. If that may have been a
// marker, the range is computed again from the caller's argument and the true size.
Task<Result<fuse_lk_in>> resolve_lock_range(const HandlerContext& context, const Request& request) {
  auto input = request.get_argument<fuse_lk_in>();
  if (!context.cache.has_had_optional_marker(*request.node) || input.lk.start < kSizeMarker / 2)
    co_return input;
  const Result<struct flock> argument = co_await context.calls.inspect_caller(request, read_lock_argument);
  if (!argument.ok()) co_return make_error(ENOLCK, "the start of the lock may derive from the size marker");
  if (argument->l_whence != SEEK_END) co_return input;
  CO_ASSIGN_OR_RETURN(const fs::Attributes attributes,
                      co_await context.call(request, &fs::FileSystem::get_attributes, request.inode));
  const uint64_t start = attributes.size + argument->l_start + std::min<int64_t>(argument->l_len, 0);
  if (start > fs::kMaxFileSize) co_return make_error(EINVAL);
  if (argument->l_len != 0) input.lk.end -= input.lk.start - start;
  input.lk.start = start;
  co_return input;
}

}  // namespace

Task<Reply> LockRequests::test_lock(const Request& request) {
  CO_ASSIGN_OR_RETURN(const fuse_lk_in input, co_await resolve_lock_range(context_, request));
  CO_ASSIGN_OR_RETURN(const fs::FileHandle file, context_.files.find_handle(input.fh));
  CO_ASSIGN_OR_RETURN(const std::optional<token::FileLock> conflict,
                      co_await context_.call(request, &fs::FileSystem::find_conflicting_lock, file,
                                             decode_lock(file.inode, input)));
  co_return make_reply(encode_lock(conflict));
}

Task<Reply> LockRequests::set_lock(Request& request) {
  CO_ASSIGN_OR_RETURN(const fuse_lk_in input, co_await resolve_lock_range(context_, request));
  CO_ASSIGN_OR_RETURN(const fs::FileHandle file, context_.files.find_handle(input.fh));
  const token::FileLock lock = decode_lock(file.inode, input);
  Status status;
  if (request.header.opcode == FUSE_SETLKW && lock.mode != token::TokenMode::kNone) {
    request.deadline = TimePoint::max();
    status = co_await wait_for_lock(request, file, lock, TimePoint::max());
    start_timeout(context_, request);
  } else {
    status = co_await context_.call(request, &fs::FileSystem::set_lock, file, lock, nullptr);
    if (lock.family == token::LockFamily::kFlock && has_error(status, EAGAIN)) {
      status = co_await wait_for_lock(request, file, lock, context_.runtime.get_time() + kReleaseGracePeriod);
      if (has_error(status, EINTR)) status = make_error(EAGAIN);
    }
  }
  // Without a pending signal, the kernel would return its internal ERESTARTSYS to the application.
  if (is_shutting_down_ && has_error(status, EINTR)) status = make_error(ENOTCONN);
  // A call that fails with EIO may have acquired the lock.
  if (lock.mode != token::TokenMode::kNone && (status.ok() || has_error(status, EIO))) {
    context_.files.add_lock_owner(input.fh, {lock.family, lock.owner});
  }
  // The position after an append follows from the cached size, which only readers are kept informed of.
  if (status.ok() && lock.mode != token::TokenMode::kNone && request.node->reader_count == 0) {
    const Result<fs::Attributes> attributes =
        co_await context_.call(request, &fs::FileSystem::get_attributes, file.inode);
    if (attributes.ok()) request.node->record_attributes(*attributes);
    status = co_await context_.cache.synchronize_size(request.node, request.deadline);
  }
  co_return make_empty_reply(status);
}

Task<Status> LockRequests::wait_for_lock(Request& request, fs::FileHandle file, token::FileLock lock,
                                         TimePoint cancellation_time) {
  const uint64_t unique = request.header.unique;
  const auto cancellation = std::make_shared<Event>();
  if (is_shutting_down_ || std::erase(unmatched_interrupts_, unique) > 0) cancellation->set();
  lock_waits_[unique] = cancellation;
  const absl::Cleanup end_wait = [this, unique] { lock_waits_.erase(unique); };
  TaskGroup timer(context_.runtime);
  timer.spawn(set_event_at(context_.runtime, cancellation_time, cancellation));
  const auto request_lock = [=](fs::FileSystem& file_system) {
    return file_system.set_lock(file, lock, cancellation.get());
  };
  co_return co_await run_until_first(context_.runtime, context_.node.run(request_lock, TimePoint::max()),
                                     fail_after_cancellation(context_, cancellation, request));
}

void LockRequests::shut_down() {
  is_shutting_down_ = true;
  for (const auto& [unique, cancellation] : lock_waits_) cancellation->set();
}

// The kernel restarts a lock call after EINTR unless a signal handler ran, so an interrupt without a signal
// does no harm. Other requests are not interrupted, since their effect would be in doubt.
void LockRequests::interrupt_request(uint64_t unique) {
  if (const auto wait = lock_waits_.find(unique); wait != lock_waits_.end()) {
    wait->second->set();
    return;
  }
  if (unmatched_interrupts_.size() >= kMaxUnmatchedInterruptCount) unmatched_interrupts_.pop_front();
  unmatched_interrupts_.push_back(unique);
}

}  // namespace gyrefs::fuse
