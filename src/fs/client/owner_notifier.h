#pragma once

#include "fs/client/inode_cache.h"

namespace gyrefs::fs {

// Tells the nodes that have an inode open of its new owner or group. Their kernels decide fchmod, fchown and
// futimens from the cached ones, and send no request if they refuse. Also tells them of new ACLs, because
// they answer getxattr from the cached ones unless a lookup precedes it.
class OwnerNotifier {
 public:
  OwnerNotifier(const NodeContext& context, rpc::RpcServer& server, InodeCache& inodes);

  // Returns once each other holder of the open token has passed the permissions of `attributes` to its
  // kernel, or is expelled. A node that acquires the token later reads them when it opens the inode.
  // `attributes` is the result of `changes`. For ACLs, the nodes that can reach a directory without a lookup
  // are told too.
  Task<> notify_holders(Attributes attributes, const AttributeChanges& changes);

 private:
  // Returns the other nodes whose kernel may have `directory` as a mount point.
  Task<std::set<Incarnation>> list_directory_users(InodeId directory);
  Task<Result<proto::OwnerNoticeReply>> answer_notice(const proto::OwnerNotice& notice,
                                                      rpc::CallContext& call);

  NodeContext context_;
  InodeCache& inodes_;
  rpc::RpcService service_;
};

}  // namespace gyrefs::fs
