#include "cluster/report_arbiter.h"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/peer_monitor.h"
#include "runtime/combinators.h"

namespace gyrefs::cluster {
namespace {

constexpr size_t kWitnessCount = 8;
constexpr size_t kMaxSuspectCount = 128;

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
  if (leases_.get_disks().count_impaired_groups() > environment_.config.fault_tolerance)
    last_impairment_time_ = now;
}

std::vector<Incarnation> ReportArbiter::select_witnesses(Incarnation reporter, Incarnation peer) const {
  std::vector<Incarnation> witnesses;
  for (const auto& [incarnation, lease] : leases_.get_members()) {
    if (incarnation != reporter && incarnation != peer && leases_.is_renewing(incarnation)) {
      witnesses.push_back(incarnation);
    }
  }
  const size_t count = std::min(kWitnessCount, witnesses.size());
  for (size_t index = 0; index < count; ++index) {
    const size_t offset = environment_.runtime.get_random_number() % (witnesses.size() - index);
    std::swap(witnesses[index], witnesses[index + offset]);
  }
  witnesses.resize(count);
  return witnesses;
}

Task<> ReportArbiter::investigate_link(Incarnation reporter, Incarnation peer) {
  Runtime& runtime = environment_.runtime;
  // The investigation lasts long enough for a member that has died to stop counting as renewing.
  const TimePoint end_time = runtime.get_time() + timing_.silence_threshold * 4 / 3;
  const std::vector<Incarnation> ends{reporter, peer};
  std::vector<Incarnation> sources = select_witnesses(reporter, peer);
  sources.insert(sources.begin(), ends.begin(), ends.end());
  std::vector<Task<Result<proto::ProbeMemberReply>>> probes;
  probes.reserve(sources.size());
  for (size_t index = 0; index < sources.size(); ++index) {
    probes.push_back(probe_member(rpc_, view_, sources[index], index < ends.size() ? sources : ends,
                                  2 * timing_.probe_timeout));
  }
  const auto replies = co_await collect_all(runtime, std::move(probes));

  std::map<Incarnation, size_t> link_counts;
  bool is_link_working = false;
  for (size_t index = 0; index < sources.size(); ++index) {
    if (!replies[index].ok()) continue;
    for (const Incarnation target : replies[index]->reachable_peers()) {
      is_link_working = is_link_working || (sources[index] == reporter && target == peer);
      ++link_counts[sources[index]];
      ++link_counts[target];
    }
  }
  co_await runtime.sleep_until(end_time);
  const auto end_investigation = [&] {
    suspects_.erase(reporter);
    suspects_.erase(peer);
  };
  const auto are_both_renewing = [&] { return leases_.is_renewing(reporter) && leases_.is_renewing(peer); };
  if (is_link_working || !are_both_renewing()) co_return end_investigation();

  // Expelling a manager that is not the leader fails no application call.
  const auto get_rank = [&](Incarnation incarnation) {
    return std::tuple(link_counts[incarnation], incarnation == view_.leader,
                      leases_.get_members().at(incarnation).role == MemberRole::kNode, -int64_t{incarnation});
  };
  const Incarnation victim = get_rank(peer) < get_rank(reporter) ? peer : reporter;
  // The other end counts as renewing for silence_threshold after its death, and then its expulsion suffices.
  const Incarnation other_end = victim == peer ? reporter : peer;
  if (!(co_await probe_member(rpc_, view_, other_end, {}, timing_.probe_timeout)).ok())
    co_await runtime.sleep_for(timing_.silence_threshold * 4 / 3);
  end_investigation();
  if (!are_both_renewing()) co_return;
  environment_.count_event("probe_expel_unreachable_member");
  expel_(victim,
         fmt::format("{} cannot reach {}; their working links are {} and {}", view_.describe_member(reporter),
                     view_.describe_member(peer), link_counts[reporter], link_counts[peer]));
}

}  // namespace gyrefs::cluster
