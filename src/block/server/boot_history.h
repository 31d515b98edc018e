#pragma once

#include "proto/block.pb.h"

// A rolled-back disk is consistent in itself. So each replica lists its recent boots in its state, and its
// peers store the last record that they have received. A stored record that the list lacks proves a rollback.
namespace gyrefs::block {

// A boot number consists of the term of the slot, a count, and a random part.
constexpr int kTermShift = 48;

// Appends a record for the current boot number of `state`, and drops the oldest one beyond a fixed count.
void append_boot_record(proto::ReplicaState& state);

// True if `state` is, or can become, complete without a catch-up.
bool claims_completeness(const proto::ReplicaState& state);

// True if `record` is of a boot or a change that `state` should list and does not.
bool lacks_boot_record(const proto::ReplicaState& state, const proto::BootRecord& record);

// If `peer` is an earlier replica of the slot, stores in `state` the one of its two histories that can prove
// a loss, unless `state` has a later one. Returns whether that has changed `state`.
bool inherit_boot_history(proto::ReplicaState& state, const proto::ReplicaState& peer);

// True if `record` proves that the disk of the predecessor_history of `state` was rolled back, and has then
// counted toward a majority.
bool proves_predecessor_loss(const proto::ReplicaState& state, const proto::BootRecord& record);

// Stores the last record of `peer` in `state`, and returns whether that has changed `state`. Keeps a record
// that proves a rollback until `peer` has stopped claiming completeness, or has reported its predecessor's
// loss.
bool store_peer_record(proto::ReplicaState& state, const proto::ReplicaState& peer);

// Raises the stored change count and last_timeout_time of the peer in `slot` to those of `record`, if both
// are of the same boot. Returns whether that has changed `state`.
bool raise_peer_change_count(proto::ReplicaState& state, int slot, const proto::BootRecord& record);

}  // namespace gyrefs::block
