#include "cluster/admission_control.h"

#include "base/guard.h"
#include "cluster/peer_monitor.h"
#include "cluster/report_arbiter.h"
#include "runtime/combinators.h"

namespace gyrefs::cluster {
namespace {

// The delay doubles from 1 to 8 lease periods.
constexpr uint32_t kMaxDelayExponent = 3;
// A node that has been a member for this many lease periods starts without a history.
constexpr int kStableLeaseCount = 6;
constexpr size_t kAddressProbeCount = 3;

}  // namespace

AdmissionControl::AdmissionControl(const Environment& environment, rpc::RpcClient& rpc,
                                   const ClusterView& view, const LeaseTable& leases)
    : environment_(environment),
      rpc_(rpc),
      view_(view),
      leases_(leases),
      timing_(environment.config),
      first_incarnation_(view.next_incarnation) {}

Task<Incarnation> AdmissionControl::find_unresponsive_predecessor(NodeKey key) {
  std::vector<Incarnation> predecessors;
  std::vector<Task<Result<proto::ProbeMemberReply>>> probes;
  for (const auto& [incarnation, lease] : leases_.get_members()) {
    const Member& member = view_.members.at(incarnation);
    // A member answers probes from its first renewal on.
    if (member.role != MemberRole::kNode || member.name != key.first || member.address.host != key.second ||
        (!lease.has_renewed && incarnation >= first_incarnation_))
      continue;
    predecessors.push_back(incarnation);
    probes.push_back(probe_member(rpc_, view_, incarnation, {}, timing_.probe_timeout));
  }
  const auto replies = co_await collect_all(environment_.runtime, std::move(probes));
  Incarnation newest = kNoIncarnation;
  for (size_t index = 0; index < replies.size(); ++index) {
    if (!replies[index].ok() && view_.find_active_member(predecessors[index]) != nullptr)
      newest = predecessors[index];
  }
  co_return newest;
}

Task<bool> AdmissionControl::is_address_unreachable(Address address) {
  std::vector<Incarnation> nodes;
  for (const auto& [incarnation, lease] : leases_.get_members()) {
    if (lease.role == MemberRole::kNode && leases_.is_renewing(incarnation)) nodes.push_back(incarnation);
  }
  proto::ProbeAddressRequest request;
  request.set_host(address.host);
  request.set_port(address.port);
  std::vector<Task<Result<proto::ProbeAddressReply>>> probes;
  for (const Incarnation node : sample_members(environment_.runtime, nodes, kAddressProbeCount)) {
    probes.push_back(rpc_.call<proto::ProbeAddressReply>(rpc::Peer{view_.members.at(node).address}, request,
                                                         {.timeout = 2 * timing_.probe_timeout}));
  }
  const auto replies = co_await collect_all(environment_.runtime, std::move(probes));
  const size_t success_count =
      std::ranges::count_if(replies, [](const auto& reply) { return reply.ok() && reply->is_reachable(); });
  co_return 2 * success_count < replies.size();
}

bool AdmissionControl::is_partitioned(const Member& member) const {
  const auto history = histories_.find({member.name, member.address.host});
  return history != histories_.end() && history->second.is_partitioned;
}

Duration AdmissionControl::get_rejoin_delay(uint32_t failure_count) const {
  if (failure_count < 2) return 0s;
  return timing_.node.duration * (1 << std::min(failure_count - 2, kMaxDelayExponent));
}

// The other half covers a further failure during the resumption, which gets no new timeout.
Duration AdmissionControl::get_max_session_delay(const Member& member) const {
  Duration max_delay = Duration::max();
  if (!GYREFS_GUARD(lapse_join_delay)) return max_delay;
  for (const Incarnation incarnation : view_.list_session_members(member.session_id)) {
    const Member& predecessor = view_.members.at(incarnation);
    const auto lease = leases_.get_members().find(incarnation);
    const Duration silence = lease != leases_.get_members().end() ? lease->second.silence : 0s;
    const Duration remaining_time = predecessor.is_lapsed() ? *predecessor.expulsion_time - view_.lapse_clock
                                                            : predecessor.expulsion_timeout - silence;
    // A session that ends with its lease has nothing to resume.
    if (remaining_time > 0s)
      max_delay = std::min(max_delay, remaining_time - predecessor.expulsion_timeout / 2);
  }
  return std::max<Duration>(max_delay, 0s);
}

void AdmissionControl::extend_history(History& history, Duration delay) const {
  history.expiry_time = std::max(history.expiry_time, environment_.runtime.get_time() + delay +
                                                          kStableLeaseCount * timing_.node.duration);
}

void AdmissionControl::erase_expired_histories() {
  const TimePoint now = environment_.runtime.get_time();
  std::erase_if(histories_, [now](const auto& entry) { return entry.second.expiry_time <= now; });
}

Task<Duration> AdmissionControl::get_admission_delay(Member member) {
  if (member.role != MemberRole::kNode || !GYREFS_GUARD(admission_delay)) co_return 0s;
  const NodeKey key{member.name, member.address.host};
  if (is_partitioned(member) && GYREFS_GUARD(partition_admission)) {
    const bool is_unreachable = co_await is_address_unreachable(member.address);
    histories_[key].is_partitioned = is_unreachable;
    extend_history(histories_[key], 0s);
    if (is_unreachable) co_return timing_.probe_timeout;
  }
  const Incarnation unresponsive = co_await find_unresponsive_predecessor(key);
  erase_expired_histories();
  if (unresponsive == kNoIncarnation && !histories_.contains(key)) co_return 0s;

  History& history = histories_[key];
  history.last_failed = std::max(history.last_failed, unresponsive);
  if (history.last_failed >= history.first_uncounted) {
    history.first_uncounted = view_.next_incarnation;
    if (const Duration rejoin_delay = get_rejoin_delay(++history.failure_count); rejoin_delay > 0s) {
      environment_.count_event("delayed_join_count");
      environment_.logger.warn(
          "{} on {} has failed {} times in a row; it may join {} ms after its expulsion, or earlier to "
          "resume",
          key.first, key.second, history.failure_count, rejoin_delay / 1ms);
    }
  }
  const Duration rejoin_delay = get_rejoin_delay(history.failure_count);
  const TimePoint now = environment_.runtime.get_time();
  // The delay starts at the expulsion of the unresponsive incarnation, which is still to come.
  const Duration remaining_delay = unresponsive != kNoIncarnation
                                       ? std::min(rejoin_delay, timing_.node.duration)
                                       : std::max(history.expulsion_time + rejoin_delay, now) - now;
  const Duration delay = std::min(remaining_delay, get_max_session_delay(member));
  extend_history(history, delay);
  if (delay == 0s) history.admission_time = now;
  co_return delay;
}

void AdmissionControl::record_expulsions(const ClusterView& next_view) {
  erase_expired_histories();
  for (const auto& [incarnation, lease] : leases_.get_members()) {
    if (lease.role != MemberRole::kNode || lease.expulsion_reason.empty() ||
        lease.expulsion_reason == kLeaveReason || next_view.find_active_member(incarnation) != nullptr)
      continue;
    const Member& member = view_.members.at(incarnation);
    History& history = histories_[{member.name, member.address.host}];
    history.last_failed = std::max(history.last_failed, incarnation);
    history.is_partitioned = lease.expulsion_reason.ends_with(kPartitionReasonSuffix);
    history.expulsion_time = environment_.runtime.get_time();
    // The next incarnation stays a member during the detection of its own stall.
    const Duration detection_time =
        lease.expulsion_reason.ends_with(kStallReasonSuffix) ? get_max_stall_duration(timing_) : 0s;
    extend_history(history, get_rejoin_delay(history.failure_count + 1) + detection_time);
  }
}

bool AdmissionControl::is_failing(Incarnation incarnation) const {
  const Member& member = view_.members.at(incarnation);
  const auto history = histories_.find({member.name, member.address.host});
  return history != histories_.end() &&
         (incarnation <= history->second.last_failed ||
          environment_.runtime.get_time() < history->second.admission_time + 2 * timing_.node.duration);
}

}  // namespace gyrefs::cluster
