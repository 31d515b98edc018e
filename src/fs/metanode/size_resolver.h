#pragma once

#include "fs/metanode/inode_owner.h"
#include "fs/request_batcher.h"

namespace gyrefs {

// Finds the exact size of a file without revoking a token: it asks the holders of the highest write tokens
// for the end of their dirty writes. It commits what it learns, so that no later answer can be lower.
class SizeResolver {
 public:
  SizeResolver(const NodeContext& context, InodeOwner& owner);

  // Returns the record, including every write that returned before the call, and the time of the dirty writes
  // of `dirty_caller`, if that is an incarnation. Its allocated bytes are an estimate, but 0 only without
  // data.
  Task<Result<proto::Inode>> resolve(InodeId id, Incarnation dirty_caller);

 private:
  struct Query {
    Incarnation dirty_caller = kNoIncarnation;
    proto::Inode record;
  };

  Task<Status> run_round(InodeId id, const RequestBatcher<Query>::Batch& queries);
  Task<proto::DirtyState> query_writers(InodeId id, uint64_t offset, std::set<Incarnation> holders,
                                        bool searches_for_data);

  NodeContext context_;
  InodeOwner& owner_;
  RequestBatcher<Query> batcher_;
};

}  // namespace gyrefs
