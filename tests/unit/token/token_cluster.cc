#include "token_cluster.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include "token/token_server.h"

namespace gyrefs::token {

void ExclusionChecker::begin_use(Resource resource, User user, Range range, TokenMode mode) {
  for (const auto& [other, ranges] : uses_[resource]) {
    if (other != user && ranges.get_ranges_above(get_compatible_mode(mode)).overlaps(range)) {
      add_violation(fmt::format("incarnations {} and {} conflict on inode {}, resource {}, range [{}, {})",
                                user.first, other.first, resource.first, resource.second, range.begin,
                                range.end));
    }
  }
  uses_[resource][user].raise_mode(range, mode);
}

void ExclusionChecker::end_use(Resource resource, User user, Range range, TokenMode retained_mode) {
  uses_[resource][user].lower_mode(range, retained_mode);
}

void ExclusionChecker::end_uses(Incarnation incarnation, cluster::MemberState state) {
  for (auto& [resource, users] : uses_) {
    if (state == cluster::MemberState::kRecovered ||
        resource.second >= static_cast<int>(TokenKind::kRename)) {
      std::erase_if(users, [&](const auto& entry) { return entry.first.first == incarnation; });
    }
  }
}

TestMember::TestMember(const MemberContext& member_context, ExclusionChecker& checker)
    : context(member_context),
      tokens(context.environment, context.membership, context.server, *this),
      locks(context.environment, context.membership, context.server),
      checker_(checker) {}

Task<> TestMember::use_pin([[maybe_unused]] TokenPin pin, Interval interval, Duration duration) {
  const auto overlaps = [&](const Interval& other) {
    return other.key == interval.key && other.range.overlaps(interval.range);
  };
  for (const Interval& other : pins_) {
    if (overlaps(other) && interval.key.kind != TokenKind::kMetanode &&
        are_conflicting(other.mode, interval.mode)) {
      checker_.add_violation("two local pins conflict");
    }
  }
  for (const Interval& revoke : revokes_) {
    if (overlaps(revoke) && interval.mode > revoke.mode) checker_.add_violation("pin during prepare_revoke");
  }
  const auto entry = pins_.insert(pins_.end(), interval);
  const absl::Cleanup unpin = [&] { pins_.erase(entry); };
  co_await context.membership.wait_for_lease();
  checker_.begin_use(ExclusionChecker::get_resource(interval.key), {get_incarnation(), 0}, interval.range,
                     interval.mode);
  co_await context.environment.runtime.sleep_for(duration);
}

Task<> TestMember::acquire_and_use(Interval interval, Duration duration) {
  co_await use_pin(co_await tokens.acquire(interval.key, interval.mode, interval.range), interval, duration);
}

Task<> TestMember::prepare_revoke(TokenKey key, Range range, TokenMode retained_mode) {
  const auto overlaps = [&](const Interval& other) {
    return other.key == key && other.range.overlaps(range);
  };
  for (const Interval& pin : pins_) {
    if (overlaps(pin) && pin.mode > retained_mode) checker_.add_violation("prepare_revoke during a pin");
  }
  if (std::ranges::any_of(revokes_, overlaps)) checker_.add_violation("two prepare_revoke calls overlap");
  revoke_history.push_back({key, range, retained_mode});
  const auto entry = revokes_.insert(revokes_.end(), revoke_history.back());
  if (flush) co_await flush(key);
  revokes_.erase(entry);
  checker_.end_use(ExclusionChecker::get_resource(key), {get_incarnation(), 0}, range, retained_mode);
}

TokenCluster::TokenCluster(size_t node_count, uint64_t seed, Config config, Workload workload)
    : simulator(seed, std::move(config)), workload_(std::move(workload)), cluster(simulator) {
  const MemberServices services = std::bind_front(&TokenCluster::run_member, this);
  cluster.start(services);
  for (size_t index = 0; index < node_count; ++index) cluster.add_node(services);
  cluster.wait_until_ready();
}

MemberProcess& TokenCluster::get_token_server(InodeId inode) {
  const auto& shards = cluster.find_leader()->get_membership().get_view().token_shards;
  return *cluster.find_member(shards[get_shard_index(inode, shards.size())].server);
}

Incarnation TokenCluster::crash_and_fence(MemberProcess& member) {
  const Incarnation incarnation = member.get_incarnation();
  member.get_process().crash();
  cluster.wait_for_state(incarnation, cluster::MemberState::kFenced);
  return incarnation;
}

void TokenCluster::advance_member(Incarnation incarnation, cluster::MemberState state) {
  checker.end_uses(incarnation, state);
  cluster.advance_members({incarnation}, state);
  simulator.run_for(1s);
}

Task<> TokenCluster::run_member(MemberContext context) {
  std::optional<TokenServer> server;
  if (context.cluster_manager != nullptr)
    server.emplace(context.environment, context.membership, context.server);
  // The tasks of the member form a child group, which is cancelled before this frame is destroyed.
  TaskGroup tasks(context.environment.tasks);
  TestMember member(
      {context.environment.with_tasks(tasks), context.server, context.membership, context.cluster_manager},
      checker);
  members_[member.get_incarnation()] = &member;
  if (workload_) tasks.spawn(workload_(member));
  co_await wait_forever();
}

}  // namespace gyrefs::token
