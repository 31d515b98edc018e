#pragma once

#include "fs/client/inode_cache.h"

namespace gyrefs::fs {

// Tells the nodes that have an inode open of its new owner or group. Their kernels decide fchmod, fchown and
// futimens from the cached ones, and send no request if they refuse.
class OwnerNotifier {
 public:
  OwnerNotifier(const NodeContext& context, rpc::RpcServer& server, InodeCache& inodes);

  // Returns once each other holder of the open token has passed the permissions of `attributes` to its
  // kernel, or is expelled. A node that acquires the token later reads them when it opens the inode.
  Task<> notify_holders(Attributes attributes);

 private:
  Task<Result<proto::OwnerNoticeReply>> answer_notice(const proto::OwnerNotice& notice,
                                                      rpc::CallContext& call);

  NodeContext context_;
  InodeCache& inodes_;
  rpc::RpcService service_;
};

}  // namespace gyrefs::fs
