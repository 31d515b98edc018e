#include "cluster/lapse_table.h"

#include "base/guard.h"

namespace gyrefs::cluster {
namespace {

// While a member is lapsed, a change of the leader sets the lapse clock back by at most this time.
constexpr Duration kClockCommitInterval = 1s;

}  // namespace

LapseTable::LapseTable(const Environment& environment, const ClusterView& view, const LeaseTable& leases)
    : environment_(environment), view_(view), leases_(leases), clock_(view.lapse_clock) {}

void LapseTable::end_session(uint64_t session_id, const std::string& reason) {
  for (const Incarnation incarnation : view_.list_session_members(session_id))
    expulsion_reasons_.emplace(incarnation, reason);
}

void LapseTable::record_join(const Member& member) {
  if (member.session_id != member.join_id) return;
  for (const auto& [incarnation, other] : view_.members) {
    if (other.role == member.role && other.name == member.name && other.address.host == member.address.host &&
        other.session_id != member.session_id && other.expulsion_timeout > 0s)
      replaced_sessions_.insert(other.session_id);
  }
}

void LapseTable::finish_resumption(Incarnation incarnation, bool has_resumed) {
  finished_successors_[incarnation] = has_resumed;
}

LapseTable::Successors LapseTable::find_successors(const ClusterView& view) {
  Successors successors;
  // A successor has a higher incarnation.
  for (const auto& [incarnation, member] : view.members) {
    if (member.is_lapsed()) successors.emplace(member.session_id, kNoIncarnation);
    if (member.state == MemberState::kActive && successors.contains(member.session_id))
      successors[member.session_id] = incarnation;
  }
  return successors;
}

bool LapseTable::are_most_nodes_silent(const Successors& successors) const {
  size_t silent_count = std::ranges::count(successors, kNoIncarnation, &Successors::value_type::second);
  size_t renewing_count = 0;
  for (const auto& [incarnation, lease] : leases_.get_members()) {
    if (lease.role == MemberRole::kNode) ++(leases_.is_renewing(incarnation) ? renewing_count : silent_count);
  }
  return silent_count > std::max<size_t>(renewing_count, 1);
}

void LapseTable::advance_time(Duration elapsed) {
  const Successors successors = find_successors(view_);
  const bool is_outage = !successors.empty() && are_most_nodes_silent(successors);
  outage_duration_ = is_outage ? outage_duration_ + elapsed : 0s;
  const bool is_excused =
      is_outage && outage_duration_ <= environment_.config.operation_timeout && GYREFS_GUARD(lapse_outage);
  if (!successors.empty() && !is_excused) clock_ += elapsed;
}

std::optional<std::string> LapseTable::find_expulsion_reason(Incarnation incarnation) const {
  if (const auto entry = expulsion_reasons_.find(incarnation);
      entry != expulsion_reasons_.end() && GYREFS_GUARD(immediate_expulsion))
    return entry->second;
  if (replaced_sessions_.contains(view_.members.at(incarnation).session_id))
    return "another daemon has joined with its name and host";
  return std::nullopt;
}

// An active successor relies on what `member` retains, whatever the time.
bool LapseTable::is_lapse_over(Incarnation incarnation, const Member& member, Incarnation successor) const {
  if (successor != kNoIncarnation) return finished_successors_.contains(successor);
  return clock_ >= member.expulsion_time.value() || find_expulsion_reason(incarnation);
}

bool LapseTable::has_pending_changes() const {
  const Successors successors = find_successors(view_);
  if (successors.empty()) return false;
  if (clock_ >= view_.lapse_clock + kClockCommitInterval && GYREFS_GUARD(lapse_clock)) return true;
  return std::ranges::any_of(view_.members, [&](const auto& entry) {
    const auto& [incarnation, member] = entry;
    return member.is_lapsed() && is_lapse_over(incarnation, member, successors.at(member.session_id));
  });
}

void LapseTable::update_view(ClusterView& view) const {
  if (GYREFS_GUARD(lapse_clock)) view.lapse_clock = clock_;
  // A successor that lapses before it has resumed gets no more time than its predecessor.
  std::map<uint64_t, Duration> expulsion_times;
  const Successors successors = find_successors(view);
  for (auto& [incarnation, member] : view.members) {
    if (member.is_lapsed()) {
      const Incarnation successor = successors.at(member.session_id);
      if (is_lapse_over(incarnation, member, successor)) member.expulsion_time.reset();
      expulsion_times.emplace(member.session_id, member.expulsion_time.value_or(clock_));
    } else if (const auto lease = leases_.get_members().find(incarnation);
               member.state != MemberState::kActive && lease != leases_.get_members().end()) {
      const Duration own_time = clock_ - lease->second.silence + member.expulsion_timeout;
      const Duration time = expulsion_times.emplace(member.session_id, own_time).first->second;
      if (time > clock_ && !find_expulsion_reason(incarnation)) member.expulsion_time = time;
    }
  }
}

void LapseTable::record_commit(const ClusterView& next_view) {
  Successors successors = find_successors(view_);
  for (const auto& [incarnation, member] : view_.members) {
    // A session with several lapsed members is logged once.
    if (!member.is_lapsed() || next_view.is_lapsed(incarnation) || !successors.contains(member.session_id))
      continue;
    const Incarnation successor = successors.extract(member.session_id).mapped();
    const auto finished = finished_successors_.find(successor);
    if (finished != finished_successors_.end() && finished->second) {
      environment_.count_event("committed_resumption_count");
      environment_.logger.info("{} has resumed as incarnation {} in epoch {}",
                               view_.describe_member(incarnation), successor, next_view.epoch);
      continue;
    }
    environment_.count_event("forced_expulsion_count");
    environment_.logger.warn(
        "expelled {} in epoch {}: {}", view_.describe_member(incarnation), next_view.epoch,
        finished != finished_successors_.end()
            ? "it has joined again, and could not resume"
            : find_expulsion_reason(incarnation).value_or("it has not resumed within expulsion_timeout"));
  }
  const auto is_removed = [&](Incarnation incarnation) { return !next_view.members.contains(incarnation); };
  std::set<uint64_t> remaining_sessions;
  for (const auto& [incarnation, member] : next_view.members) {
    if (replaced_sessions_.contains(member.session_id)) remaining_sessions.insert(member.session_id);
  }
  replaced_sessions_ = std::move(remaining_sessions);
  std::erase_if(expulsion_reasons_, [&](const auto& entry) { return is_removed(entry.first); });
  std::erase_if(finished_successors_, [&](const auto& entry) { return is_removed(entry.first); });
}

}  // namespace gyrefs::cluster
