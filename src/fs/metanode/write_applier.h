#pragma once

#include "fs/metanode/compactor.h"
#include "fs/metanode/inode_owner.h"
#include "runtime/batcher.h"

namespace gyrefs::fs {

// Applies the write batches of all nodes at the metanode. Concurrent batches share a transaction, which
// visits the block map in key order: alone, each update of an interleaved writer would touch another leaf.
class WriteApplier {
 public:
  WriteApplier(const NodeContext& context, InodeOwner& owner, Compactor& compactor);

  // Returns once `request` is durable. `request` must stay valid until then, or until this is destroyed.
  Task<Status> apply(Incarnation caller, const proto::WriteBatchRequest& request);

 private:
  struct Update {
    Incarnation caller = kNoIncarnation;
    const proto::WriteBatchRequest* request = nullptr;
    Status status;
  };
  using Batch = Batcher<Update, InodeId>::Batch;

  // The effect of the updates of one transaction.
  struct MergedUpdates {
    std::map<Incarnation, proto::SenderState> senders;
    std::vector<Mapping> mappings;
    std::vector<Mapping> preallocations;
    std::vector<Mapping> abandoned;
    FileTime time;
    uint64_t minimum_size = 0;
    // An estimate of the logged size.
    uint64_t byte_count = 0;
  };

  Task<Status> commit_batch(InodeId id, const Batch& batch);
  Task<Status> add_update(LockedInode& inode, InodeChange& change, Update& update, MergedUpdates& merged);

  NodeContext context_;
  InodeOwner& owner_;
  Compactor& compactor_;
  Batcher<Update, InodeId> batcher_;
};

}  // namespace gyrefs::fs
