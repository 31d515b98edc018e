#include "fs/client/owner_notifier.h"

#include <sys/stat.h>

#include "fs/client/holder_calls.h"

namespace gyrefs::fs {

OwnerNotifier::OwnerNotifier(const NodeContext& context, rpc::RpcServer& server, InodeCache& inodes)
    : context_(context), inodes_(inodes), service_(context, server) {
  service_.add_method(this, &OwnerNotifier::answer_notice);
  context_.holders.add_method<proto::OwnerNotice, proto::OwnerNoticeReply>("owner_notice_count");
}

// A chown that changes nothing notifies too, because it may have overtaken the notices of an equal one.
Task<> OwnerNotifier::notify_holders(Attributes attributes, const AttributeChanges& changes) {
  const bool changes_owner = changes.user_id || changes.group_id;
  // A chmod changes the entries of the access ACL that equal the mode.
  const bool changes_acls =
      changes.access_acl || changes.default_acl || (changes.mode && !attributes.access_acl.empty());
  if (attributes.permission_version == 0 || (!changes_owner && !changes_acls)) co_return;
  proto::OwnerNotice notice;
  notice.set_inode(attributes.inode);
  notice.set_permission_version(attributes.permission_version);
  notice.set_mode(attributes.mode);
  notice.set_user_id(attributes.user_id);
  notice.set_group_id(attributes.group_id);
  notice.set_access_acl(attributes.access_acl);
  notice.set_default_acl(attributes.default_acl);
  notice.set_changes_only_acls(!changes_owner);
  std::set<Incarnation> nodes =
      co_await context_.holders.list_other_holders({attributes.inode, token::TokenKind::kOpen});
  if (changes_acls && S_ISDIR(attributes.mode)) nodes.merge(co_await list_directory_users(attributes.inode));
  co_await context_.holders.call_nodes<proto::OwnerNoticeReply>(nodes, notice);
}

Task<std::set<Incarnation>> OwnerNotifier::list_directory_users(InodeId directory) {
  if (directory != kRootInode)
    co_return co_await context_.holders.list_other_holders({directory, token::TokenKind::kLocation});
  // No node watches the root directory.
  std::set<Incarnation> nodes;
  for (const auto& [incarnation, member] : context_.membership.get_view().members) {
    if (member.role == cluster::MemberRole::kNode && context_.is_active(incarnation))
      nodes.insert(incarnation);
  }
  nodes.erase(context_.membership.get_incarnation());
  co_return nodes;
}

Task<Result<proto::OwnerNoticeReply>> OwnerNotifier::answer_notice(const proto::OwnerNotice& notice,
                                                                   rpc::CallContext&) {
  const Permissions permissions{notice.mode(), notice.user_id(), notice.group_id(), notice.access_acl()};
  inodes_.record_acls(notice.inode(), notice.permission_version(), permissions, notice.default_acl());
  // That update can wait for the kernel's inode lock, which a setxattr holds while it sends its own notices.
  if (!notice.changes_only_acls())
    co_await inodes_.update_permissions(notice.inode(), notice.permission_version(), permissions);
  co_return proto::OwnerNoticeReply();
}

}  // namespace gyrefs::fs
