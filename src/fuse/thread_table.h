#pragma once

#include <absl/container/node_hash_map.h>

#include "fuse/call_timer.h"
#include "fuse/node_table.h"
#include "fuse/request.h"

namespace gyrefs::fuse {

// What the previous requests of one application thread say about its next one.
struct ThreadState {
  // Records that the reply to the current request changes the cached size of `node`.
  void add_unapplied_reply(uint32_t thread_id, KernelNode& node, bool replaces_size);
  // Returns the id that the preceding LOOKUP of another name has returned, if no other request lies between,
  // or 0. Only rename looks up two names without a permission check between them.
  NodeId get_rename_source(const Location& location) const {
    return location == lookup_location ? previous_lookup_result : lookup_result;
  }
  void record_lookup(const Location& location, NodeId result);

  TimePoint request_time;
  CallState call;
  // The last request read security.capability of this node id.
  NodeId capability_check = 0;
  // The number of further lookups that keep their file alive, after an ESTALE.
  int retained_lookup_count = 0;
  Location lookup_location;
  NodeId lookup_result = 0;
  NodeId previous_lookup_result = 0;
  UnappliedReply unapplied_reply;
};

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
