#pragma once

#include "block/versioned_store.h"
#include "cluster/membership.h"
#include "space/extent_store.h"
#include "token/token_client.h"

namespace gyrefs {

// The services of one incarnation on which the file system is built. Copied freely.
struct NodeContext : Environment {
  Membership& membership;
  VersionedStore& blocks;
  ExtentStore& extents;
  TokenClient& tokens;

  // Returns the last time at which an operation that starts now may begin its change. It precedes the timeout
  // of Node::run, so that a call that failed while it waited for a token has no effect later.
  TimePoint get_deadline() const { return runtime.get_time() + config.operation_timeout * 9 / 10; }
  Status check_deadline(TimePoint deadline) const {
    return runtime.get_time() <= deadline ? Status() : make_error(EIO, "operation timed out");
  }
  Status check_metadata_space() const { return blocks.is_nearly_full() ? make_error(ENOSPC) : Status(); }
  // Logs that wait for the recovery of a metanode can fill the metadata area, so ENOSPC is not reported at
  // once.
  bool expects_metadata_space() const {
    return blocks.is_nearly_full() && runtime.get_time() < blocks.get_fill_time() + 3 * config.lease_duration;
  }
  // Called without a pin or a lock, before check_metadata_space.
  Task<> wait_for_metadata_space() const {
    while (expects_metadata_space()) co_await runtime.sleep_for(100ms);
  }
  bool is_active(Incarnation incarnation) const {
    return membership.get_view().get_state(incarnation) == MemberState::kActive;
  }
  bool is_recovered(Incarnation incarnation) const {
    return membership.get_view().get_state(incarnation) == MemberState::kRecovered;
  }
};

}  // namespace gyrefs
