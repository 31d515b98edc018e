#pragma once

#include <list>

#include "fs/client/inode_cache.h"

namespace gyrefs::fs {

// Defers the deletion of an inode between the change that a call makes to it and its open (I8), by a pin of
// the open token. See docs/internals/lapses.md.
class InodeRetainer {
 public:
  // `inode` is not deleted until `released` is set.
  struct Retention {
    InodeId inode = 0;
    std::shared_ptr<Event> released;
  };

  InodeRetainer(const NodeContext& context, rpc::RpcServer& server, InodeCache& inodes);

  // Returns once the open token is pinned. The inode may be deleted already, or not be created yet.
  Task<> retain_inode(Retention retention);
  // While the result exists, retains each inode that a metanode allocates for the creation whose request
  // lease has `request_id`.
  std::shared_ptr<void> register_creation(uint64_t request_id, std::shared_ptr<Event> released);
  // Prepares `creation`, in `directory`, and retains the inode that its metanode has offered for it.
  Task<> prepare_creation(InodeId directory, proto::DirectoryChangeRequest::Create& creation,
                          std::shared_ptr<Event> released);
  // `offered_inode` is from the reply to a creation in `directory`.
  void record_offer(InodeId directory, InodeId offered_inode);
  std::vector<Retention> list_retentions() const { return {retentions_.begin(), retentions_.end()}; }

 private:
  Task<> hold_open_token(std::list<Retention>::iterator retention, std::shared_ptr<Event> pinned);
  Task<Result<proto::RetainInodeReply>> handle_retention(const proto::RetainInodeRequest& request,
                                                         rpc::CallContext& call);

  NodeContext context_;
  InodeCache& inodes_;
  std::list<Retention> retentions_;
  // Retention::released by request id.
  std::map<uint64_t, std::shared_ptr<Event>> creations_;
  // By the directories of the last creations: the offered inode, or 0.
  std::map<InodeId, InodeId> offers_;
  TaskGroup tasks_;
  rpc::RpcService service_;
};

}  // namespace gyrefs::fs
