#include "fuse/caller/call_retry.h"

#include <linux/fuse.h>

namespace gyrefs::fuse {
namespace {

constexpr Duration kMaxRetryDuration = 1s;
// The retry of a path looks its last component up at most this often.
constexpr int kRetainedLookupCount = 3;

}  // namespace

void CallRetry::begin_request(uint32_t opcode, TimePoint now) {
  request_time_ = now;
  has_pending_request_ = true;
  // A retry begins with a GETATTR, so the kernel has moved the directory, or has ignored the ESTALE of a
  // revalidation. The next GETATTR may then come under its rename locks.
  if (opcode != FUSE_GETATTR) {
    directory_update_.reset();
    needs_move_permit_ = false;
  }
  if (opcode == FUSE_LOOKUP) return;
  is_refusing_lookups_ = false;
  // Only rename and rmdir ask whether their retry is used, and they make no other requests than these.
  static constexpr std::array kOpcodes{FUSE_GETATTR, FUSE_READLINK, FUSE_RENAME, FUSE_RENAME2, FUSE_RMDIR};
  if (std::ranges::count(kOpcodes, opcode) == 0) end_call();
}

void CallRetry::end_call() {
  retry_time_ = TimePoint::min();
  move_permit_.reset();
}

bool CallRetry::use_retry() {
  return std::exchange(retry_time_, request_time_) < request_time_ - kMaxRetryDuration && !has_move_permit();
}

void CallRetry::record_stale_reply(TimePoint now) {
  retained_lookup_count_ = kRetainedLookupCount;
  retry_time_ = now;
}

Status CallRetry::refuse_rename_target(bool is_directory) {
  is_refusing_lookups_ |= use_retry();
  if (is_refusing_lookups_ && is_directory) request_move_permit();
  return make_error(is_refusing_lookups_ ? ESTALE : ENOENT);
}

void CallRetry::record_moved_directory(NodeId directory, std::shared_ptr<Event> update) {
  retry_time_ = request_time_;
  moved_directory_ = directory;
  directory_update_ = std::move(update);
}

std::shared_ptr<Event> CallRetry::take_directory_update(NodeId node) {
  std::shared_ptr<Event> update = std::move(directory_update_);
  if (update == nullptr || node != moved_directory_) return update;
  // The path resolution has entered the directory, so the lookup has succeeded.
  retry_time_ = TimePoint::min();
  return nullptr;
}

}  // namespace gyrefs::fuse
