#include "fuse/thread_table.h"

namespace gyrefs::fuse {
namespace {

constexpr size_t kMinCleanupSize = 1024;
// Longer than a system call can last.
constexpr Duration kMaxThreadIdleDuration = 2min;
constexpr Duration kMaxRetryDuration = 1s;

}  // namespace

void ThreadState::add_unapplied_reply(const Request& request, KernelNode& node, bool replaces_size) {
  unapplied_reply.unlink();
  unapplied_reply.header = request.header;
  unapplied_reply.replaces_size = replaces_size;
  node.size.unapplied_replies.push_back(unapplied_reply);
}

const CompletedLookup* ThreadState::find_rename_source(const Location& target) const {
  if (adjacent_lookup_count > 0 && target != last_lookup.location) return &last_lookup;
  return adjacent_lookup_count > 1 ? &previous_lookup : nullptr;
}

void ThreadState::record_lookup(CompletedLookup lookup) {
  // A retry that finds no source ends without a RENAME.
  if (lookup.result == 0 && find_rename_source(lookup.location) == nullptr && move_permit != nullptr) {
    move_permit.reset();
    retry_time = TimePoint::min();
  }
  if (adjacent_lookup_count == 0 || lookup.location != last_lookup.location) {
    previous_lookup = std::move(last_lookup);
    adjacent_lookup_count = std::min(adjacent_lookup_count + 1, 2);
  }
  last_lookup = std::move(lookup);
  was_rename_target = adjacent_lookup_count > 1;
}

bool ThreadState::use_retry() {
  return std::exchange(retry_time, request_time) < request_time - kMaxRetryDuration && move_permit == nullptr;
}

Status ThreadState::refuse_rename_target() {
  is_refusing_lookups |= use_retry();
  return make_error(is_refusing_lookups ? ESTALE : ENOENT);
}

void ThreadTable::begin_request(Request& request, TimePoint now) {
  if (states_.size() >= cleanup_size_) {
    for (auto entry = states_.begin(); entry != states_.end();) {
      const auto current = entry++;
      if (current->second.request_time + kMaxThreadIdleDuration < now) states_.erase(current);
    }
    cleanup_size_ = std::max(kMinCleanupSize, 2 * states_.size());
  }
  const fuse_in_header& header = request.header;
  ThreadState& state = get_state(request);
  state.request_time = now;
  state.unapplied_reply.unlink();
  state.entry_lookups.reset();
  request.follows_capability_check = std::exchange(state.capability_check, 0) == header.nodeid;
  if (header.opcode == FUSE_GETXATTR &&
      request.get_string(sizeof(fuse_getxattr_in)) == "security.capability") {
    state.capability_check = header.nodeid;
  }
  // A retry begins with a GETATTR, so the kernel has moved the directory.
  if (header.opcode != FUSE_GETATTR) state.directory_update.reset();
  if (header.opcode == FUSE_LOOKUP) return;
  state.adjacent_lookup_count = 0;
  state.is_refusing_lookups = false;
  if (header.opcode != FUSE_GETATTR && header.opcode != FUSE_READLINK && header.opcode != FUSE_RENAME &&
      header.opcode != FUSE_RENAME2) {
    state.move_permit.reset();
  }
}

}  // namespace gyrefs::fuse
