#include "fuse/thread_table.h"

namespace gyrefs::fuse {
namespace {

constexpr size_t kMinCleanupSize = 1024;
// Longer than a system call can last.
constexpr Duration kMaxThreadIdleDuration = 2min;

}  // namespace

void ThreadState::add_unapplied_reply(uint32_t thread_id, KernelNode& node, bool replaces_size) {
  unapplied_reply.unlink();
  unapplied_reply.thread_id = thread_id;
  unapplied_reply.replaces_size = replaces_size;
  node.size.unapplied_replies.push_back(unapplied_reply);
}

void ThreadState::record_lookup(const Location& location, NodeId result) {
  previous_lookup_result = get_rename_source(location);
  lookup_location = location;
  lookup_result = result;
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
  request.follows_capability_check = std::exchange(state.capability_check, 0) == header.nodeid;
  if (header.opcode == FUSE_GETXATTR &&
      request.get_string(sizeof(fuse_getxattr_in)) == "security.capability") {
    state.capability_check = header.nodeid;
  }
  if (header.opcode != FUSE_LOOKUP) state.lookup_result = state.previous_lookup_result = 0;
}

}  // namespace gyrefs::fuse
