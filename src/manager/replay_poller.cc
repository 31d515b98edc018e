#include "manager/replay_poller.h"

#include "proto/manager.pb.h"

namespace gyrefs::manager {

Task<> poll_unreplayed_inodes(const fs::NodeContext& context, token::TokenServer& token_server) {
  constexpr Duration kPollInterval = 1s;
  cluster::Membership& membership = context.membership;
  const auto has_write_replay = [&] {
    return std::ranges::any_of(membership.get_view().members, [](const auto& entry) {
      return entry.second.state == cluster::MemberState::kMetadataReplayed;
    });
  };
  while (true) {
    while (!has_write_replay()) co_await membership.get_view_condition().wait();
    co_await context.runtime.sleep_for(kPollInterval);
    if (!has_write_replay() || !GYREFS_GUARD(unreplayed_inode_poll)) continue;
    const auto reply = co_await membership.call_member<proto::ListUnreplayedInodesReply>(
        membership.get_view().leader, proto::ListUnreplayedInodesRequest());
    // An earlier reply stays valid, because a sealed log gets no further record.
    if (!reply.ok() || reply->members().empty()) continue;
    token_server.set_unreplayed_inodes({{reply->members().begin(), reply->members().end()},
                                        {reply->inodes().begin(), reply->inodes().end()}});
  }
}

}  // namespace gyrefs::manager
