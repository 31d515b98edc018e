#pragma once

#include "fs/client/inode_cache.h"

// Mutual exclusion between the writers and the executors of a file. See docs/internals/file-claims.md.
namespace gyrefs::fs {

// As in FileSystem.
Task<Result<FileClaim>> claim_file(NodeContext context, InodeReference inode, FileUse use);
Task<Result<bool>> may_have_writer(NodeContext context, InodeId inode);
// Lets the next claim for writing, and the next open, succeed without a message.
Task<> prefetch_write_claim(NodeContext context, InodeReference inode);

// Tells a claimant whether this node has a conflicting claim.
class FileClaimService {
 public:
  FileClaimService(const NodeContext& context, rpc::RpcServer& server, InodeCache& inodes);

 private:
  Task<Result<proto::ClaimRecallReply>> answer_recall(const proto::ClaimRecall& recall, rpc::CallContext&);

  NodeContext context_;
  InodeCache& inodes_;
  rpc::RpcService service_;
};

}  // namespace gyrefs::fs
