#pragma once

#include "fs/client/flusher.h"
#include "fs/metanode/compactor.h"
#include "fs/metanode/inode_owner.h"
#include "fs/metanode/request_batcher.h"

namespace gyrefs {

// Executes the appends of all nodes at the metanode, which holds the write token at the end of the file.
class Appender {
 public:
  Appender(const NodeContext& context, InodeCache& inodes, InodeOwner& owner, Flusher& flusher,
           Compactor& compactor);

  // Returns the offset of the data, once it is durable.
  Task<Result<uint64_t>> append(Incarnation sender, proto::AppendRequest request);

 private:
  struct Append {
    Incarnation sender = kNoIncarnation;
    proto::AppendRequest request;
    Result<uint64_t> offset;
  };
  using Batch = RequestBatcher<Append>::Batch;

  Task<Status> commit_batch(InodeId id, const Batch& batch);
  Task<Status> add_appends(LockedInode& inode, InodeChange& change, const Batch& batch);

  NodeContext context_;
  InodeCache& inodes_;
  InodeOwner& owner_;
  Flusher& flusher_;
  Compactor& compactor_;
  RequestBatcher<Append> batcher_;
};

}  // namespace gyrefs
