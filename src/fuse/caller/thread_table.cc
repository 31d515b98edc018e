#include "fuse/caller/thread_table.h"

#include <sys/stat.h>

#include "fuse/caller/runnable_thread.h"

namespace gyrefs::fuse {
namespace {

constexpr size_t kMinCleanupSize = 1024;
// Longer than a system call can last.
constexpr Duration kMaxThreadIdleDuration = 2min;
// A reply is applied within a system call, or by a worker of io_uring.
constexpr std::array<std::string_view, 3> kKernelEntryFunctions{"syscall", "int80", "ret_from_fork"};

}  // namespace

UnappliedReply& ThreadState::add_unapplied_reply(const Request& request, KernelNode& node,
                                                 SizeEffect effect) {
  const bool is_second = request.header.opcode == FUSE_RENAME2 && unapplied_replies[0].is_linked();
  UnappliedReply& reply = unapplied_replies[is_second ? 1 : 0];
  reply.unlink();
  reply.header = request.header;
  reply.effect = effect;
  reply.truncated_size.reset();
  reply.is_truncate_call = false;
  node.size.unapplied_replies.push_back(reply);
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

Task<> wait_for_unapplied_replies(CallerInspector& callers, Runtime& runtime, KernelNode& node,
                                  SizeEffect minimum_effect) {
  IntrusiveList<UnappliedReply>& replies = node.size.unapplied_replies;
  std::vector<fuse_in_header> headers;
  for (const UnappliedReply& reply : replies) {
    if (reply.effect >= minimum_effect) headers.push_back(reply.header);
  }
  for (const fuse_in_header& header : headers) {
    if (std::ranges::none_of(replies, is_reply_to(header))) continue;
    std::vector<RunnableThread> threads{{header.pid, kKernelEntryFunctions}};
    co_await wait_for_runnable_threads(callers, runtime, header.uid, std::move(threads));
    const auto reply = std::ranges::find_if(replies, is_reply_to(header));
    if (reply == replies.end()) continue;
    reply->effect = SizeEffect::kNone;
    if (!reply->truncated_size) reply->unlink();
  }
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
  for (UnappliedReply& reply : state.unapplied_replies) reply.unlink();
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
