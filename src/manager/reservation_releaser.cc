#include "manager/reservation_releaser.h"

#include "base/range_set.h"

namespace gyrefs::manager {
namespace {

Task<> release_reservations(const fs::NodeContext& context, block::ReservationKind kind,
                            cluster::MemberState state) {
  TaskGroup deletions(context.runtime);
  RangeSet pending;
  pending.insert({kNoIncarnation + 1, kInfinity});
  while (true) {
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
