#pragma once

#include "block/versioned_store.h"
#include "cluster/membership.h"
#include "fs/request_leases.h"
#include "space/client/extent_store.h"
#include "token/token_client.h"

namespace gyrefs::fs {

// How a change may add metadata. Removals and truncations need no space: they have a reserve (I11).
enum class MetadataUse : uint8_t {
  kGrowth,
  // Frees file data, but may split an entry of the block map or the region table, or add a sender state.
  kDeallocation,
};

// The services of one incarnation on which the file system is built. Copied freely.
struct NodeContext : Environment {
  cluster::Membership& membership;
  block::VersionedStore& blocks;
  space::ExtentStore& extents;
  token::TokenClient& tokens;
  RequestLeases& request_leases;

  // Fails once the deadline of Node::run has passed. A change calls it while it holds the pins and locks that
  // order it, and keeps every observer waiting from then until it is durable (I14).
  Task<Status> check_deadline() const {
    const TimePoint deadline = co_await GetCallDeadline();
    if (runtime.get_time() < deadline || !GYREFS_GUARD(call_deadline)) co_return Status();
    count_event("probe_late_operation_refused");
    co_return make_error(EIO, "the operation timed out");
  }
  bool has_metadata_space(MetadataUse use) const {
    return !(use == MetadataUse::kGrowth ? blocks.is_nearly_full() : blocks.is_full());
  }
  // Waits until has_metadata_space, or fails with ENOSPC. Logs that wait for the recovery of a metanode can
  // fill the metadata area, so that is not reported at once. Called without a pin (I6).
  Task<Status> ensure_metadata_space(MetadataUse use) const {
    while (!has_metadata_space(use)) {
      if (runtime.get_time() >= blocks.get_fill_time() + 3 * config.lease_duration)
        co_return make_error(ENOSPC);
      co_await runtime.sleep_for(100ms);
    }
    co_return Status();
  }
  bool is_active(Incarnation incarnation) const {
    return membership.get_view().get_state(incarnation) == cluster::MemberState::kActive;
  }
  bool is_recovered(Incarnation incarnation) const {
    return membership.get_view().get_state(incarnation) == cluster::MemberState::kRecovered;
  }
};

}  // namespace gyrefs::fs
