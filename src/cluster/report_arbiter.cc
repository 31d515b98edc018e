#include "cluster/report_arbiter.h"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/peer_monitor.h"

namespace gyrefs::cluster {
namespace {

// Each investigation has two, and costs every member four probes.
constexpr size_t kMaxSuspectCount = 8;
// The two ends of a link lapse in turn in this many verdicts. Further ones would delay the joins of both.
constexpr size_t kMaxAlternatingVerdictCount = 4;

// If the reporter answers neither the survey nor the probe after it, that probe prolongs the longest stall.
constexpr LeaseTiming kDefaultTiming(kDefaultLeaseDuration);
static_assert(get_max_stall_duration(kDefaultTiming) + 2 * kDefaultTiming.probe_timeout +
                  add_drift_margin(kMaxInvalidationTime) <
              kDefaultOperationTimeout);

}  // namespace

ReportArbiter::ReportArbiter(const Environment& environment, rpc::RpcClient& rpc, const ClusterView& view,
                             const LeaseTable& leases, ExpelFunction expel)
    : environment_(environment),
      rpc_(rpc),
      view_(view),
      leases_(leases),
      expel_(std::move(expel)),
      timing_(environment.config),
      last_impairment_time_(environment.runtime.get_time()),
      recovery_start_time_(last_impairment_time_),
      tasks_(environment.tasks) {}

void ReportArbiter::report_unreachable(Incarnation reporter, Incarnation peer) {
  if (reporter == peer || !leases_.is_renewing(reporter) || !leases_.is_renewing(peer) ||
      suspects_.contains(reporter) || suspects_.contains(peer) || suspects_.size() >= kMaxSuspectCount) {
    return;
  }
  suspects_.insert({reporter, peer});
  tasks_.spawn(investigate_link(reporter, peer));
}

void ReportArbiter::report_stalled(Incarnation reporter, Incarnation peer) {
  if (!leases_.is_renewing(reporter) || !leases_.is_renewing(peer) ||
      environment_.runtime.get_time() < last_impairment_time_ + timing_.base_period) {
    return;
  }
  // A member reports itself if it cannot reach the disks, which neither a recovery nor its kernel explains.
  const bool is_isolated_node = reporter == peer && leases_.get_members().at(peer).role == MemberRole::kNode;
  if (!is_isolated_node && environment_.runtime.get_time() < last_recovery_time_ + timing_.base_period)
    return;
  if (reporter != peer && kernel_wait_times_.contains(peer) && GYREFS_GUARD(kernel_wait)) return;
  environment_.count_event("probe_expel_stalled_member");
  expel_(peer, fmt::format("{}{}", view_.describe_member(reporter), kStallReasonSuffix));
}

void ReportArbiter::record_kernel_wait(Incarnation member) {
  kernel_wait_times_[member] = environment_.runtime.get_time();
}

void ReportArbiter::record_disk_wait() {
  if (GYREFS_GUARD(disk_wait)) last_impairment_time_ = environment_.runtime.get_time();
}

void ReportArbiter::record_cluster_health() {
  const TimePoint now = environment_.runtime.get_time();
  std::erase_if(kernel_wait_times_,
                [&](const auto& entry) { return entry.second + timing_.watcher_timeout < now; });
  const bool is_recovering = std::ranges::any_of(view_.members, [](const auto& entry) {
    return entry.second.state != MemberState::kActive && entry.second.state != MemberState::kRecovered;
  });
  if (!is_recovering) recovery_start_time_ = now;
  // A recovery that takes much longer than usual may itself be waiting for the stalled member.
  if (is_recovering && now < recovery_start_time_ + 2 * timing_.base_period) last_recovery_time_ = now;
  // A member may be stalled by one that is about to be recovered.
  if (leases_.is_waiting_for_invalidation() && GYREFS_GUARD(invalidation_excuses_stall))
    last_recovery_time_ = now;
  if (leases_.get_disks().count_impaired_groups() > environment_.config.fault_tolerance)
    last_impairment_time_ = now;
}

// A manager relays nothing between nodes, so its links do not join two sides.
std::set<Incarnation> ReportArbiter::find_side(const LinkSurvey& survey, Incarnation member) const {
  const auto is_node = [this](Incarnation incarnation) {
    return leases_.is_renewing(incarnation) &&
           leases_.get_members().at(incarnation).role == MemberRole::kNode;
  };
  return is_node(member) ? survey.find_component(member, is_node) : std::set<Incarnation>();
}

std::set<Incarnation> ReportArbiter::find_smaller_side(const LinkSurvey& survey, Incarnation member,
                                                       Incarnation other_end) const {
  std::set<Incarnation> side = find_side(survey, member);
  const bool is_smaller =
      !side.contains(other_end) && find_side(survey, other_end).size() >= std::max<size_t>(side.size(), 2);
  return is_smaller && GYREFS_GUARD(partition_side) ? side : std::set<Incarnation>();
}

// A node that has resumed repeats its call, and needs the other end again. The lapse of that end moves its
// metanode roles, usually to a third node that both reach.
bool ReportArbiter::record_link_verdict(Incarnation victim, Incarnation other_end) {
  const Member& member = view_.members.at(victim);
  const Member& other_member = view_.members.at(other_end);
  if (member.expulsion_timeout == 0s || other_member.expulsion_timeout == 0s) return false;
  const TimePoint now = environment_.runtime.get_time();
  std::erase_if(link_verdicts_, [now](const auto& entry) { return entry.second.expiry_time < now; });
  LinkVerdicts& verdicts = link_verdicts_[std::minmax(member.session_id, other_member.session_id)];
  const bool is_reversed = ++verdicts.count <= kMaxAlternatingVerdictCount &&
                           verdicts.last_victim_session_id == member.session_id &&
                           GYREFS_GUARD(link_verdict_alternation);
  verdicts.last_victim_session_id = (is_reversed ? other_member : member).session_id;
  verdicts.expiry_time = now + environment_.config.operation_timeout;
  return is_reversed;
}

Task<> ReportArbiter::investigate_link(Incarnation reporter, Incarnation peer) {
  Runtime& runtime = environment_.runtime;
  const TimePoint end_time = runtime.get_time() + timing_.silence_threshold * 4 / 3;
  environment_.count_event("link_survey_count");
  LinkSurvey survey = co_await survey_links(environment_, rpc_, view_, leases_, reporter, peer);
  const size_t side_size = std::max(find_smaller_side(survey, reporter, peer).size(),
                                    find_smaller_side(survey, peer, reporter).size());
  // The survey itself loads both ends, so one that is slow can miss its probes. That cannot divide the nodes
  // into two sides of several each.
  if (!survey.has_link(reporter, peer) && side_size <= 1 && GYREFS_GUARD(link_recheck)) {
    const auto reply =
        co_await probe_member(rpc_, view_, reporter, std::vector(1, peer), 2 * timing_.probe_timeout);
    if (reply.ok() && !reply->reachable_peers().empty()) survey.add_link(reporter, peer);
  }
  // The death of either end would resolve a single broken link, so such a member gets the time to stop
  // counting as renewing.
  if (side_size == 0) co_await runtime.sleep_until(end_time);
  const auto end_investigation = [&] {
    suspects_.erase(reporter);
    suspects_.erase(peer);
  };
  const auto are_both_renewing = [&] { return leases_.is_renewing(reporter) && leases_.is_renewing(peer); };
  if (survey.has_link(reporter, peer) || !are_both_renewing()) co_return end_investigation();

  // Expelling a manager that is not the leader fails no application call.
  const auto get_rank = [&](Incarnation incarnation) {
    return std::tuple(survey.count_links(incarnation), incarnation == view_.leader,
                      leases_.get_members().at(incarnation).role == MemberRole::kNode, -int64_t{incarnation});
  };
  Incarnation victim = get_rank(peer) < get_rank(reporter) ? peer : reporter;
  Incarnation other_end = victim == peer ? reporter : peer;
  if (survey.count_links(reporter) == survey.count_links(peer) && record_link_verdict(victim, other_end))
    std::swap(victim, other_end);
  // The other end counts as renewing for silence_threshold after its death, and then its expulsion suffices.
  if (!(co_await probe_member(rpc_, view_, other_end, {}, timing_.probe_timeout)).ok())
    co_await runtime.sleep_for(timing_.silence_threshold * 4 / 3);
  end_investigation();
  if (!are_both_renewing()) co_return;
  environment_.count_event("probe_expel_unreachable_member");
  std::string reason =
      fmt::format("{} cannot reach {}; their working links are {} and {}", view_.describe_member(reporter),
                  view_.describe_member(peer), survey.count_links(reporter), survey.count_links(peer));
  const std::set<Incarnation> side = find_smaller_side(survey, victim, other_end);
  if (side.empty()) co_return expel_(victim, std::move(reason));
  environment_.count_event("probe_expel_partition_side");
  reason += fmt::format("; it is among {} nodes{}", side.size(), kPartitionReasonSuffix);
  for (const Incarnation member : side) expel_(member, reason);
}

}  // namespace gyrefs::cluster
