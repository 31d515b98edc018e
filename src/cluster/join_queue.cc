#include "cluster/join_queue.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/guard.h"
#include "base/timeouts.h"
#include "cluster/damage_reporting.h"

namespace gyrefs::cluster {
namespace {

bool is_active_manager(const Member& member) {
  return member.role == MemberRole::kManager && member.state == MemberState::kActive;
}

}  // namespace

Incarnation find_joined_member(const ClusterView& view, uint64_t join_id) {
  for (const auto& [incarnation, member] : view.members) {
    if (member.join_id == join_id && member.state == MemberState::kActive) return incarnation;
  }
  return kNoIncarnation;
}

bool is_excluded_by_repair(const ClusterView& view, const Member& member) {
  return member.role == MemberRole::kNode && is_repair_running(view) && GYREFS_GUARD(repair_exclusion) &&
         (view.list_session_members(member.session_id).empty() || !GYREFS_GUARD(resumption_beside_repair));
}

Status JoinQueue::add_join(const ClusterView& view, const Member& member) {
  if (member.state != MemberState::kActive || member.is_lapsed())
    return make_error(EINVAL, "a joining member must be active");
  // Managers have a reserve, because only they can remove members.
  const size_t limit = kMaxMemberCount + (is_active_manager(member) ? kMaxMemberCount / 16 : 0);
  if (view.members.size() + members_.size() >= limit && !members_.contains(member.join_id)) {
    return make_error(ENOSPC, fmt::format("the cluster has reached its limit of {} members", limit));
  }
  if (members_.empty()) first_arrival_time_ = environment_.runtime.get_time();
  members_[member.join_id] = member;
  return absl::OkStatus();
}

bool JoinQueue::is_ready(const ClusterView& view) const {
  if (members_.empty()) return false;
  const auto has_manager = [](const auto& entry) { return is_active_manager(entry.second); };
  return std::ranges::any_of(view.members, has_manager) ||
         std::ranges::count_if(members_, has_manager) >= std::ssize(environment_.config.managers) ||
         environment_.runtime.get_time() >=
             first_arrival_time_ + LeaseTiming(environment_.config).base_period / 10;
}

void JoinQueue::admit_members(ClusterView& view) {
  if (!is_ready(view)) return;
  // The lapse of a queued node may have ended since its request.
  if (is_repair_running(view))
    std::erase_if(members_, [&](const auto& entry) { return is_excluded_by_repair(view, entry.second); });
  for (auto& [join_id, member] : std::exchange(members_, {})) {
    if (find_joined_member(view, join_id) == kNoIncarnation) {
      view.members[view.next_incarnation++] = std::move(member);
    }
  }
}

}  // namespace gyrefs::cluster
