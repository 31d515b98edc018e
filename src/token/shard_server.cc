#include "token/shard_server.h"

#include "base/check.h"
#include "base/invariant.h"

namespace gyrefs::token {
namespace {

bool is_request(MessageType type) {
  return type == MessageType::kAcquire || type == MessageType::kListHolders ||
         type == MessageType::kFindConflict || type == MessageType::kBarrier;
}

}  // namespace

ShardServer::ShardServer(const Environment& environment, cluster::Membership& membership,
                         rpc::RpcServer& server, StreamEndpoint endpoint, Handler& handler)
    : environment_(environment),
      membership_(membership),
      handler_(handler),
      shards_(membership.get_view().token_shards.size()),
      streams_(environment, membership, server, endpoint,
               std::bind_front(&ShardServer::receive_message, this)),
      tasks_(environment.tasks) {
  GYREFS_CHECK(!shards_.empty());
  tasks_.spawn(watch_view());
}

void ShardServer::send_grant(Incarnation client, const TokenMessage& request, Range range) {
  // A member that has not reported may hold a conflicting token until its recovery step.
  for (const Incarnation member :
       shards_[get_shard_index(request.inode, shards_.size())].unreported_members) {
    GYREFS_CHECK_INVARIANT(I13, has_passed_release(member, request));
  }
  TokenMessage grant = request.make_reply(MessageType::kGrant);
  grant.mode = request.mode;
  grant.range = range;
  grant.processed_count = streams_.get_received_count(client);
  send(client, std::move(grant));
}

bool ShardServer::is_released(Incarnation client, TokenKind kind) const {
  if (!GYREFS_GUARD(dead_token_retention)) return !is_active(client);
  const cluster::ClusterView& view = membership_.get_view();
  return view.get_state(client) >= handler_.get_release_state(kind) &&
         !(view.is_lapsed(client) && handler_.is_kept_during_lapse(kind));
}

bool ShardServer::has_unreported_lapse(InodeId inode) const {
  return std::ranges::any_of(shards_[get_shard_index(inode, shards_.size())].unreported_members,
                             [this](Incarnation member) { return membership_.get_view().is_lapsed(member); });
}

std::vector<WaiterDescription> ShardServer::list_deferred_requests() const {
  std::vector<WaiterDescription> waiters;
  for (const Shard& shard : shards_) {
    std::vector<Incarnation> members(shard.unreported_members.begin(), shard.unreported_members.end());
    members.resize(std::min(members.size(), kMaxListedHolderCount));
    for (const DeferredRequest& request : shard.deferred_requests) {
      if (waiters.size() == kMaxListedWaiterCount) return waiters;
      if (request.message.type != MessageType::kAcquire) continue;
      waiters.push_back({.requester = request.client,
                         .request = request.message,
                         .wait_time = environment_.runtime.get_time() - request.arrival_time,
                         .holders = members});
    }
  }
  return waiters;
}

size_t ShardServer::count_reported_shards(Incarnation client) const {
  return std::ranges::count_if(shards_, [&](const Shard& shard) {
    return shard.is_assigned && !shard.unreported_members.contains(client);
  });
}

void ShardServer::set_unreplayed_inodes(UnreplayedInodes unreplayed) {
  unreplayed_ = std::move(unreplayed);
  for (Shard& shard : shards_) serve_deferred_requests(shard);
}

Task<> ShardServer::watch_view() {
  while (true) {
    streams_.remove_inactive_peers();
    handler_.handle_view_change();
    for (uint32_t index = 0; index < shards_.size(); ++index) {
      const bool is_local =
          membership_.get_view().token_shards.at(index).server == membership_.get_incarnation();
      if (is_local && !shards_[index].is_assigned) start_rebuild(index);
      advance_rebuild(shards_[index]);
    }
    handled_epoch_ = membership_.get_view().epoch;
    answer_view_barriers();
    co_await membership_.get_view_condition().wait();
  }
}

// A member that joins after this view knows the assignment from its first view, so it holds nothing.
void ShardServer::start_rebuild(uint32_t shard_index) {
  environment_.count_event("probe_token_shard_rebuild");
  const cluster::ClusterView& view = membership_.get_view();
  shards_[shard_index].is_assigned = true;
  for (const auto& [incarnation, member] : view.members) {
    shards_[shard_index].unreported_members.insert(incarnation);
    send(incarnation, {.type = MessageType::kSynchronize,
                       .shard_index = shard_index,
                       .shard_epoch = view.token_shards[shard_index].epoch});
  }
}

void ShardServer::advance_rebuild(Shard& shard) {
  if (!shard.is_assigned) return;
  cluster::MemberState state = cluster::MemberState::kRecovered;
  for (const Incarnation member : shard.unreported_members) {
    const cluster::MemberState member_state = membership_.get_view().get_state(member);
    if (member_state != cluster::MemberState::kActive && !GYREFS_GUARD(rebuild_gate)) continue;
    state = std::min(state, member_state);
    if (state == cluster::MemberState::kActive) break;
  }
  // In the last state, a lapse may have ended.
  if (std::exchange(shard.rebuild_state, state) == state && state != cluster::MemberState::kRecovered) return;
  if (state == cluster::MemberState::kRecovered) {
    std::erase_if(shard.unreported_members, [&](Incarnation member) {
      const cluster::ClusterView& view = membership_.get_view();
      return view.get_state(member) == cluster::MemberState::kRecovered && !view.is_lapsed(member);
    });
  } else {
    environment_.count_event("probe_token_rebuild_waits_for_recovery");
  }
  serve_deferred_requests(shard);
}

void ShardServer::serve_deferred_requests(Shard& shard) {
  std::erase_if(shard.deferred_requests, [&](const DeferredRequest& request) {
    if (!is_active(request.client)) return true;
    if (!can_serve(shard, request.message)) return false;
    handler_.handle_message(request.client, request.message);
    return true;
  });
}

bool ShardServer::has_passed_release(Incarnation member, const TokenMessage& request) const {
  const cluster::MemberState state = membership_.get_view().get_state(member);
  return state >= handler_.get_release_state(request.kind) ||
         (state == cluster::MemberState::kMetadataReplayed && unreplayed_.is_replayed(member, request.inode));
}

bool ShardServer::can_serve(const Shard& shard, const TokenMessage& request) const {
  const auto has_passed = [&](Incarnation member) { return has_passed_release(member, request); };
  const bool is_rebuilt = shard.rebuild_state >= handler_.get_release_state(request.kind) ||
                          (shard.rebuild_state == cluster::MemberState::kMetadataReplayed &&
                           std::ranges::all_of(shard.unreported_members, has_passed));
  return is_rebuilt && std::ranges::none_of(shard.unreported_members, [&](Incarnation member) {
           return membership_.get_view().is_lapsed(member) && handler_.waits_for_lapse(member, request);
         });
}

void ShardServer::answer_view_barriers() {
  std::erase_if(view_barriers_, [this](const auto& barrier) {
    const auto& [client, request] = barrier;
    if (handled_epoch_ < request.shard_epoch) return !is_active(client);
    send(client, request.make_reply(MessageType::kDeny));
    return true;
  });
}

void ShardServer::receive_message(Incarnation client, const TokenMessage& message) {
  if (message.type == MessageType::kViewBarrier) {
    view_barriers_.emplace_back(client, message);
    return answer_view_barriers();
  }
  if (message.type == MessageType::kSynchronized) {
    if (message.shard_index >= shards_.size()) return;
    shards_[message.shard_index].unreported_members.erase(client);
    advance_rebuild(shards_[message.shard_index]);
    return;
  }
  Shard& shard = shards_[get_shard_index(message.inode, shards_.size())];
  const auto is_cancelled = [&](const DeferredRequest& request) {
    return request.client == client && request.message.request_id == message.request_id;
  };
  if (is_request(message.type) && !can_serve(shard, message)) {
    shard.deferred_requests.push_back({client, message, environment_.runtime.get_time()});
  } else if (message.type == MessageType::kCancel &&
             std::erase_if(shard.deferred_requests, is_cancelled) > 0) {
    send(client, message.make_reply(MessageType::kDeny));
  } else {
    handler_.handle_message(client, message);
  }
}

}  // namespace gyrefs::token
