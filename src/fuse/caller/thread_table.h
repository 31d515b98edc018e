#pragma once

#include <absl/container/node_hash_map.h>

#include "fuse/caller/call_retry.h"
#include "fuse/caller/call_timer.h"
#include "fuse/caller/caller_inspector.h"
#include "fuse/channel/request.h"
#include "fuse/node_table.h"

namespace gyrefs::fuse {

struct CompletedLookup {
  Location location;
  // 0 after a failure.
  NodeId result = 0;
};

// What the previous requests of one application thread say about its next one.
struct ThreadState {
  // Records that the reply to the current request changes the cached size or the entry of `node`.
  UnappliedReply& add_unapplied_reply(const Request& request, KernelNode& node, SizeEffect effect);
  // Precedes a reply with ESTALE.
  void record_stale_reply(const Request& request, TimePoint now);
  // Returns the preceding LOOKUP of a name other than `target` if no other request lies between, or null.
  // Only rename looks up two names without a permission check between them.
  const CompletedLookup* find_rename_source(const Location& target) const;
  void record_lookup(CompletedLookup lookup);

  TimePoint request_time;
  CallState call;
  CallRetry retry;
  // The last request read security.capability of this node id.
  NodeId capability_check = 0;
  CompletedLookup last_lookup;
  CompletedLookup previous_lookup;
  // How many of these two have been followed by lookups only.
  int adjacent_lookup_count = 0;
  // These two were the lookups of one rename.
  bool was_rename_target = false;
  // Held after a failed lookup of a directory's entry.
  std::shared_ptr<EntryLookups> entry_lookups;
  // Only a rename uses the second, for the directory that it has found at its target.
  std::array<UnappliedReply, 2> unapplied_replies;
};

// Returns once each thread has run whose reply has at least `minimum_effect` on `node`, because it would undo
// a correction that came before. Has no timeout.
Task<> wait_for_unapplied_replies(CallerInspector& callers, Runtime& runtime, KernelNode& node,
                                  SizeEffect minimum_effect);

// The states of the threads that have made requests recently.
class ThreadTable {
 public:
  // Updates the state of the thread of `request`, and request.follows_capability_check.
  void begin_request(Request& request, TimePoint now);
  // The reference is valid until the caller suspends.
  ThreadState& get_state(const Request& request) { return states_[request.header.pid]; }

 private:
  absl::node_hash_map<uint32_t, ThreadState> states_;
  // The kernel does not report the end of a thread, so idle ones are removed when the table has this size.
  size_t cleanup_size_ = 0;
};

}  // namespace gyrefs::fuse
