#include "fs/client/relay_selector.h"

#include <cmath>

#include "base/range.h"
#include "fs/stolen_time.h"

namespace gyrefs::fs {
namespace {

constexpr Duration kRelayReviewInterval = 1s;
// A relay with fewer idle cores is overloaded, if a sender has kMinRelayIdleCoreGain more. That exceeds the
// load of a relay, so the successor is not overloaded in turn.
constexpr double kMinRelayIdleCoreCount = 0.4;
constexpr double kMinRelayIdleCoreGain = 0.6;
// A move makes the whole group connect to another machine, so a short burst of load must not cause one.
constexpr double kLoadSampleWeight = 0.25;
constexpr int kMinOverloadCount = 3;

}  // namespace

Incarnation RelaySelector::prepare_request(proto::RelayAppendRequest& request) {
  apply_view();
  review_load();
  request.set_relay_term(choice_.term());
  if (load_.stolen_fraction <= kLowStolenFraction)
    request.set_idle_core_count(static_cast<float>(load_.count_idle_cores()));
  return choice_.relay();
}

std::optional<proto::RelayChoice> RelaySelector::record_request(Incarnation sender,
                                                                const proto::RelayAppendRequest& request) {
  apply_view();
  const Incarnation self = context_.membership.get_incarnation();
  if (request.relay_term() > choice_.term()) {
    choice_.set_term(request.relay_term());
    choice_.set_relay(self);
  }
  if (sender != self && request.idle_core_count() > candidate_.idle_core_count)
    candidate_ = {sender, request.idle_core_count()};
  review_load();
  return request.relay_term() < choice_.term() ? std::optional(choice_) : std::nullopt;
}

void RelaySelector::adopt_choice(const proto::RelayChoice& choice) {
  if (choice.term() > choice_.term() && context_.is_active(choice.relay())) choice_ = choice;
}

uint64_t RelaySelector::count_groups() {
  apply_view();
  return group_count_;
}

void RelaySelector::apply_view() {
  const cluster::ClusterView& view = context_.membership.get_view();
  if (std::exchange(epoch_, view.epoch) == view.epoch) return;
  const Incarnation previous_first_node = first_node_;
  uint64_t node_count = 0;
  for (const auto& [incarnation, member] : view.members) {
    if (member.role != cluster::MemberRole::kNode || member.state != cluster::MemberState::kActive) continue;
    if (node_count++ % context_.config.append_group_size == 0 &&
        incarnation <= context_.membership.get_incarnation())
      first_node_ = incarnation;
  }
  group_count_ = divide_rounding_up(node_count, context_.config.append_group_size);
  if (first_node_ == previous_first_node && context_.is_active(choice_.relay())) return;
  choice_.set_term(0);
  choice_.set_relay(first_node_);
}

void RelaySelector::review_load() {
  const TimePoint now = context_.runtime.get_time();
  if (now < interval_end_) return;
  // After a pause of the appends, the load covers that pause.
  const bool is_recent =
      now < std::exchange(interval_end_, now + kRelayReviewInterval) + kRelayReviewInterval;
  const CpuLoad sample = context_.runtime.get_cpu_load();
  const double weight = is_recent ? kLoadSampleWeight : 1;
  load_ = {sample.core_count, std::lerp(load_.utilization, sample.utilization, weight),
           std::lerp(load_.stolen_fraction, sample.stolen_fraction, weight)};
  const int overload_count = std::exchange(overload_count_, 0) + 1;
  const Candidate candidate = std::exchange(candidate_, {});
  if (!is_recent || choice_.relay() != context_.membership.get_incarnation() ||
      !context_.is_active(candidate.node))
    return;
  const double idle_core_count = load_.count_idle_cores();
  const bool is_saturated = idle_core_count < kMinRelayIdleCoreCount &&
                            candidate.idle_core_count >= idle_core_count + kMinRelayIdleCoreGain;
  if (!is_saturated && load_.stolen_fraction < kHighStolenFraction) return;
  overload_count_ = overload_count % kMinOverloadCount;
  if (overload_count_ != 0) return;
  context_.count_event("append_relay_move_count");
  choice_.set_term(choice_.term() + 1);
  choice_.set_relay(candidate.node);
}

}  // namespace gyrefs::fs
