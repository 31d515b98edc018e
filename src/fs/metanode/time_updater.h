#pragma once

#include "fs/metanode/size_resolver.h"

namespace gyrefs::fs {

// Executes at the metanode the calls that only set the times of a regular file to the current time, such as a
// truncation to the current size. Unlike AttributeEditor, it moves no role and starts no generation, each of
// which costs a message to every node that has the file open. Concurrent requests share one commit.
class TimeUpdater {
 public:
  TimeUpdater(const NodeContext& context, InodeOwner& owner, SizeResolver& size_resolver,
              ChangeAdmission& admission)
      : context_(context),
        owner_(owner),
        size_resolver_(size_resolver),
        admission_(admission),
        batcher_(context, std::bind_front(&TimeUpdater::commit_batch, this)) {}

  // Fails with kConflict, and changes nothing, if the call needs AttributeEditor.
  Task<Result<proto::GetInodeReply>> update_times(const proto::UpdateTimesRequest& request,
                                                  Incarnation sender);

 private:
  struct Update {
    Incarnation sender = kNoIncarnation;
    const proto::UpdateTimesRequest* request = nullptr;
    Result<proto::GetInodeReply> reply = proto::GetInodeReply();
  };

  Task<Status> commit_batch(InodeId id, const Batcher<Update, InodeId>::Batch& updates);
  // `queried` is the exact record at an earlier moment of the call.
  Task<Status> check_update(const LockedInode& inode, const proto::Inode& queried,
                            const proto::UpdateTimesRequest& request);

  NodeContext context_;
  InodeOwner& owner_;
  SizeResolver& size_resolver_;
  ChangeAdmission& admission_;
  Batcher<Update, InodeId> batcher_;
};

}  // namespace gyrefs::fs
