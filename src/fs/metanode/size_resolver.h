#pragma once

#include "fs/metanode/inode_owner.h"
#include "fs/metanode/request_batcher.h"

namespace gyrefs {

// Finds the exact size of a file without revoking a token: it asks the holders of the highest write tokens
// for the end of their dirty writes. It commits what it learns, so that no later answer can be lower.
class SizeResolver {
 public:
  SizeResolver(const NodeContext& context, InodeOwner& owner);

  // Returns the record, including every write that returned before the call, and the time of the dirty writes
  // of `dirty_caller`, if that is an incarnation.
  Task<Result<proto::Inode>> resolve(InodeId id, Incarnation dirty_caller);

 private:
  struct Query {
    Incarnation dirty_caller = kNoIncarnation;
    proto::Inode record;
  };

  Task<Status> run_round(InodeId id, const RequestBatcher<Query>::Batch& queries);
  Task<proto::DirtyState> query_writers(InodeId id, uint64_t committed_size, std::set<Incarnation> holders);

  NodeContext context_;
  InodeOwner& owner_;
  RequestBatcher<Query> batcher_;
};

}  // namespace gyrefs
