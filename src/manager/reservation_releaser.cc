#include "manager/reservation_releaser.h"

#include "base/range_set.h"
#include "base/timeouts.h"

namespace gyrefs::manager {
namespace {

// A deletion calls every replica of every set, which would delay the recovery steps of the leader. So those
// of one failure share their packets after its last step.
Task<> wait_for_recoveries(const fs::NodeContext& context) {
  const TimePoint deadline = context.runtime.get_time() + LeaseTiming(context.config).base_period / 4;
  const auto is_in_recovery = [](const auto& entry) {
    return entry.second.state != cluster::MemberState::kActive &&
           entry.second.state != cluster::MemberState::kRecovered;
  };
  while (!context.blocks.is_congested() &&
         std::ranges::any_of(context.membership.get_view().members, is_in_recovery)) {
    if (!co_await context.membership.get_view_condition().wait_until(deadline)) break;
  }
}

Task<> release_reservations(const fs::NodeContext& context, block::ReservationKind kind,
                            cluster::MemberState state) {
  TaskGroup deletions(context.runtime);
  RangeSet pending;
  pending.insert({kNoIncarnation + 1, kInfinity});
  while (true) {
    co_await wait_for_recoveries(context);
    const cluster::ClusterView& view = context.membership.get_view();
    std::vector<Range> incarnations;
    for (const Range& range : pending.get_ranges({0, view.next_incarnation})) {
      uint64_t begin = range.begin;
      for (auto member = view.members.lower_bound(begin);
           member != view.members.end() && member->first < range.end; ++member) {
        if (member->second.state >= state) continue;
        if (begin < member->first) incarnations.push_back({begin, member->first});
        begin = member->first + 1;
      }
      if (begin < range.end) incarnations.push_back({begin, range.end});
    }
    for (const Range& range : incarnations) pending.erase(range);
    if (!incarnations.empty()) deletions.spawn(context.blocks.erase_reservations(kind, incarnations));
    co_await context.membership.get_view_condition().wait();
  }
}

}  // namespace

Task<> run_reservation_releases(fs::NodeContext context) {
  TaskGroup tasks(context.runtime);
  tasks.spawn(release_reservations(context, block::ReservationKind::kTransactions,
                                   cluster::MemberState::kMetadataReplayed));
  co_await release_reservations(context, block::ReservationKind::kCalls, cluster::MemberState::kRecovered);
}

}  // namespace gyrefs::manager
