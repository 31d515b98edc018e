#include "fuse/thread_table.h"

namespace gyrefs::fuse {
namespace {

constexpr size_t kMinCleanupSize = 1024;
// Longer than a system call can last.
constexpr Duration kMaxThreadIdleDuration = 2min;

}  // namespace

void ThreadState::add_unapplied_reply(const Request& request, KernelNode& node, SizeEffect effect,
                                      std::optional<uint64_t> truncated_size) {
  unapplied_reply.unlink();
  unapplied_reply.header = request.header;
  unapplied_reply.effect = effect;
  unapplied_reply.truncated_size = truncated_size;
  node.size.unapplied_replies.push_back(unapplied_reply);
}

const CompletedLookup* ThreadState::find_rename_source(const Location& target) const {
  if (adjacent_lookup_count > 0 && target != last_lookup.location) return &last_lookup;
  return adjacent_lookup_count > 1 ? &previous_lookup : nullptr;
}

void ThreadState::record_lookup(CompletedLookup lookup) {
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
  state.retry.begin_request(header.opcode, now);
  if (header.opcode != FUSE_LOOKUP) state.adjacent_lookup_count = 0;
}

}  // namespace gyrefs::fuse
