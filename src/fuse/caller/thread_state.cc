#include "fuse/caller/thread_state.h"

#include <sys/stat.h>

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
  // A retained file that is removed would keep its space and its charge.
  static constexpr std::array kFinalOpcodes{FUSE_UNLINK, FUSE_RENAME, FUSE_RENAME2, FUSE_FLUSH};
  if (retention_ended_ != nullptr && std::ranges::count(kFinalOpcodes, opcode) > 0)
    std::exchange(retention_ended_, nullptr)->set();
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

std::shared_ptr<Event> CallRetry::count_retained_file() {
  --retained_lookup_count_;
  if (retention_ended_ == nullptr) retention_ended_ = std::make_shared<Event>();
  return retention_ended_;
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

UnappliedReply& ThreadState::add_unapplied_reply(const Request& request, KernelNode& node,
                                                 SizeEffect effect) {
  const bool is_second = request.header.opcode == FUSE_RENAME2 && unapplied_replies[0].is_linked();
  UnappliedReply& reply = unapplied_replies[is_second ? 1 : 0];
  reply.unlink();
  reply.header = request.header;
  reply.effect = effect;
  reply.truncated_size.reset();
  reply.is_truncate_call = false;
  node.unapplied_replies.push_back(reply);
  return reply;
}

void ThreadState::record_stale_reply(const Request& request, TimePoint now) {
  retry.record_stale_reply(now);
  // A rename checks the permissions of a directory that it moves, and another node has removed that one. The
  // retry may find a directory there that is being moved, and has no retry left with which to wait for it.
  const NodeId id = request.header.nodeid;
  if (request.header.opcode == FUSE_GETATTR && was_rename_target && S_ISDIR(request.node->attributes.mode) &&
      (id == previous_lookup.result || id == last_lookup.result)) {
    retry.request_move_permit();
  }
}

const CompletedLookup* ThreadState::find_rename_source(const Location& target) const {
  if (adjacent_lookup_count > 0 && target != last_lookup.location) return &last_lookup;
  return adjacent_lookup_count > 1 ? &previous_lookup : nullptr;
}

std::shared_ptr<Event> ThreadState::get_next_request_event() {
  if (next_request == nullptr) next_request = std::make_shared<Event>();
  return next_request;
}

void ThreadState::record_lookup(CompletedLookup lookup) {
  lookup.time = retry.get_request_time();
  // A retry that finds no source ends without a RENAME.
  if (lookup.result == 0 && find_rename_source(lookup.location) == nullptr && retry.has_move_permit())
    retry.end_call();
  if (adjacent_lookup_count == 0 || lookup.location != last_lookup.location) {
    previous_lookup = std::move(last_lookup);
    adjacent_lookup_count = std::min(adjacent_lookup_count + 1, 2);
  }
  last_lookup = std::move(lookup);
  was_rename_target = adjacent_lookup_count > 1;
}

void ThreadState::begin_request(Request& request, TimePoint now) {
  for (UnappliedReply& reply : unapplied_replies) reply.unlink();
  entry_lookups.reset();
  request.follows_capability_check = capability_check == request.header.nodeid;
  capability_check = request.is_capability_check() ? request.header.nodeid : 0;
  if (next_request != nullptr) std::exchange(next_request, nullptr)->set();
  previous_request_time = retry.get_request_time();
  has_hidden_rename_source &= request.has_opcode(FUSE_LOOKUP);
  retry.begin_request(request.header.opcode, now);
  follows_lookup = adjacent_lookup_count > 0;
  if (!request.has_opcode(FUSE_LOOKUP)) adjacent_lookup_count = 0;
}

}  // namespace gyrefs::fuse
