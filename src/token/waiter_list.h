#pragma once

#include <vector>

#include "cluster/membership.h"
#include "token/token_message.h"

namespace gyrefs::token {

// A token or lock request that waits at a token server.
struct WaiterDescription {
  Incarnation requester = kNoIncarnation;
  // The inode, the kind (for a lock: the family and the owner), the mode and the range.
  TokenMessage request;
  bool is_lock = false;
  Duration wait_time{};
  // The conflicting holders. During the rebuild of a shard: the members whose tokens are still unknown.
  std::vector<Incarnation> holders;
};

// The tokens of one kind that a member holds on an inode, in the highest mode that it holds.
struct HolderDescription {
  Incarnation holder = kNoIncarnation;
  TokenKind kind{};
  TokenMode mode = TokenMode::kNone;
  // From the start of the first range to the end of the last.
  Range span;
  uint64_t range_count = 0;
};

// A token server lists at most this many waiters for tokens, and as many for locks, for each of the two
// causes: a conflict and a rebuild.
constexpr size_t kMaxListedWaiterCount = 1024;
constexpr size_t kMaxListedHolderCount = 16;

// Returns the waiters of all token servers in `view`, in descending order of their wait times. The caller
// need not be a member. Omits a token server that does not answer within `timeout`.
Task<Result<std::vector<WaiterDescription>>> list_token_waiters(rpc::RpcClient& client,
                                                                cluster::ClusterView view,
                                                                Duration timeout = 2s);

// Returns the holders of the tokens of `inode`, the metanode first. Fails if its token server does not
// answer.
Task<Result<std::vector<HolderDescription>>> list_token_holders(cluster::Membership& membership,
                                                                InodeId inode);

}  // namespace gyrefs::token
