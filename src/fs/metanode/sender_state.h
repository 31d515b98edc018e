#pragma once

#include "base/invariant.h"
#include "fs/metanode/inode_owner.h"

// The sequence numbers with which an inode recognizes repeated requests (I8).
namespace gyrefs::fs {

// Returns the state of `sender`. For a new sender, also removes the states of a few recovered ones in
// `change`.
Task<Result<proto::SenderState>> load_sender_state(const NodeContext& context, const LockedInode& inode,
                                                   InodeChange& change, Incarnation sender);

inline void store_sender_state(const LockedInode& inode, InodeChange& change, Incarnation sender,
                               const proto::SenderState& state) {
  change.transaction.put(*inode.object, make_key(KeyPrefix::kSender, sender), state.SerializeAsString());
}

// Each records that the request or the write with `sequence` is being applied.
inline void advance_request_sequence(proto::SenderState& state, uint64_t sequence) {
  GYREFS_CHECK_INVARIANT(I8, sequence > state.request_sequence());
  state.set_request_sequence(sequence);
}
inline void advance_write_sequence(proto::SenderState& state, uint64_t sequence) {
  GYREFS_CHECK_INVARIANT(I8, sequence > state.write_sequence());
  state.set_write_sequence(sequence);
}

// Refuses a request whose sender was expelled while it waited. Its state may be gone, and its recovery must
// not be overtaken.
inline Status check_sender(const NodeContext& context, Incarnation sender) {
  return !GYREFS_GUARD(expelled_sender) || context.is_active(sender)
             ? Status()
             : make_error(ClusterError::kUnreachable, "the sender is expelled");
}

}  // namespace gyrefs::fs
