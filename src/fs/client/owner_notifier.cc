#include "fs/client/owner_notifier.h"

#include "fs/client/holder_calls.h"

namespace gyrefs::fs {

OwnerNotifier::OwnerNotifier(const NodeContext& context, rpc::RpcServer& server, InodeCache& inodes)
    : context_(context), inodes_(inodes), service_(context, server) {
  service_.add_method(this, &OwnerNotifier::answer_notice);
  context_.holders.add_method<proto::OwnerNotice, proto::OwnerNoticeReply>("owner_notice_count");
}

// A chown that changes nothing notifies too, because it may have overtaken the notices of an equal one.
Task<> OwnerNotifier::notify_holders(Attributes attributes) {
  if (attributes.permission_version == 0) co_return;
  proto::OwnerNotice notice;
  notice.set_inode(attributes.inode);
  notice.set_permission_version(attributes.permission_version);
  notice.set_mode(attributes.mode);
  notice.set_user_id(attributes.user_id);
  notice.set_group_id(attributes.group_id);
  notice.set_access_acl(attributes.access_acl);
  const std::set<Incarnation> nodes =
      co_await context_.holders.list_other_holders({attributes.inode, token::TokenKind::kOpen});
  co_await context_.holders.call_nodes<proto::OwnerNoticeReply>(nodes, notice);
}

Task<Result<proto::OwnerNoticeReply>> OwnerNotifier::answer_notice(const proto::OwnerNotice& notice,
                                                                   rpc::CallContext&) {
  co_await inodes_.update_permissions(
      notice.inode(), notice.permission_version(),
      {notice.mode(), notice.user_id(), notice.group_id(), notice.access_acl()});
  co_return proto::OwnerNoticeReply();
}

}  // namespace gyrefs::fs
