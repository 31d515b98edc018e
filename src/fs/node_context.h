#pragma once

#include "block/versioned_store.h"
#include "cluster/membership.h"
#include "fs/change_outcome.h"
#include "fs/metadata_admission.h"
#include "fs/request_leases.h"
#include "proto/fs.pb.h"
#include "space/client/extent_store.h"
#include "token/token_client.h"

namespace gyrefs::fs {

class HolderCalls;
class QuotaClient;
class SnapshotBrowser;
class SnapshotGate;

// The services of one incarnation on which the file system is built. Copied freely.
struct NodeContext : Environment {
  cluster::Membership& membership;
  block::VersionedStore& blocks;
  space::ExtentStore& extents;
  token::TokenClient& tokens;
  RequestLeases& request_leases;
  MetadataAdmission& metadata_admission;
  QuotaClient& quotas;
  HolderCalls& holders;
  // Counts the bytes of Config::write_buffer_size.
  Semaphore& write_buffer_memory;
  SnapshotGate& snapshot_gate;
  SnapshotBrowser& snapshot_browser;

  // Fails once the deadline of Node::run has passed. A change needs ChangeAdmission before it takes effect.
  Task<Status> check_deadline() const {
    const TimePoint deadline = co_await GetCallDeadline();
    if (runtime.get_time() < deadline || !GYREFS_GUARD(call_deadline)) co_return Status();
    count_event("probe_late_operation_refused");
    co_return make_error(EIO, "the operation timed out");
  }
  bool is_active(Incarnation incarnation) const {
    return membership.get_view().get_state(incarnation) == cluster::MemberState::kActive;
  }
  bool is_recovered(Incarnation incarnation) const {
    return membership.get_view().get_state(incarnation) == cluster::MemberState::kRecovered;
  }
};

}  // namespace gyrefs::fs
