#include "fs/client/owner_notifier.h"

#include "fs/client/holder_call.h"
#include "runtime/combinators.h"

namespace gyrefs::fs {

OwnerNotifier::OwnerNotifier(const NodeContext& context, rpc::RpcServer& server, InodeCache& inodes)
    : context_(context), inodes_(inodes), service_(context, server) {
  service_.add_method(this, &OwnerNotifier::answer_notice);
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
  std::vector<Task<std::optional<proto::OwnerNoticeReply>>> calls;
  for (const Incarnation holder : co_await context_.tokens.list_holders(
           {attributes.inode, token::TokenKind::kOpen}, token::TokenMode::kRead)) {
    if (holder == context_.membership.get_incarnation()) continue;
    context_.count_event("owner_notice_count");
    calls.push_back(call_holder<proto::OwnerNoticeReply>(context_, holder, notice, HolderCall::kToWatcher));
  }
  co_await collect_all(context_.runtime, std::move(calls));
}

Task<Result<proto::OwnerNoticeReply>> OwnerNotifier::answer_notice(const proto::OwnerNotice& notice,
                                                                   rpc::CallContext&) {
  co_await inodes_.update_permissions(notice.inode(), notice.permission_version(),
                                      {notice.mode(), notice.user_id(), notice.group_id()});
  co_return proto::OwnerNoticeReply();
}

}  // namespace gyrefs::fs
