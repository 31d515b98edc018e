// The methods of Node that carry its session through a lapse. See docs/internals/lapses.md.

#include "fs/node.h"
#include "fs/node_instance.h"
#include "fs/outcome_resolver.h"

namespace gyrefs::fs {

Task<> Node::run_silence_clock() {
  while (true) {
    co_await environment_.runtime.sleep_for(SilenceClock::kInterval);
    silence_clock_.advance();
    if (instance_ != nullptr && instance_->get_context().membership.has_lease()) silence_clock_.restart();
  }
}

bool Node::can_resume(const cluster::ClusterView& view) {
  const auto member = view.members.find(lapse_->holder.incarnation);
  const auto has_lost_log = [&](Incarnation owner) { return view.damage.damaged_logs.contains(owner); };
  // A cluster that has been formatted again or rolled back can list the same incarnation.
  return member != view.members.end() && member->second.is_lapsed() &&
         member->second.join_id == lapse_->holder.join_id && view.stamp.descends_from(lapse_->stamp_id) &&
         std::ranges::none_of(lapse_->incarnations, has_lost_log) &&
         !(silence_clock_.has_reached_expulsion_timeout() && GYREFS_GUARD(silence_clock));
}

void Node::record_end_of_incarnation(NodeInstance& instance) {
  const cluster::Membership& membership = instance.get_context().membership;
  // The session has ended since this incarnation has joined.
  if (session_ == kNoIncarnation) return;
  if (std::exchange(instance_, nullptr) != nullptr) {
    lapse_ = {.state = std::make_shared<SessionState>(instance.get_session_state()),
              .session_id = membership.get_session_id(),
              .stamp_id = membership.get_stamp_id()};
  }
  lapse_->holder = {membership.get_incarnation(), membership.get_join_id()};
  lapse_->incarnations.insert(membership.get_incarnation());
  if (can_resume(membership.get_view())) {
    environment_.count_event("lapse_count");
  } else {
    end_session();
  }
}

void Node::end_session() {
  const Lapse lapse = std::exchange(lapse_, std::nullopt).value();
  session_ = kNoIncarnation;
  previous_stamp_id_ = lapse.stamp_id;
  environment_.logger.warn("incarnation {} was expelled; rejoining", lapse.holder.incarnation);
  environment_.count_event("expulsion_count");
  fail_calls();
  if (listener_ != nullptr) listener_->end_session(lapse.incarnations);
}

Task<> Node::resume_session(NodeInstance& instance) {
  cluster::Membership& membership = instance.get_context().membership;
  const cluster::ClusterView& view = membership.get_view();
  const auto is_recovered = std::bind_front(&NodeContext::is_recovered, &instance.get_context());
  while (can_resume(view) && !std::ranges::all_of(lapse_->incarnations, is_recovered) &&
         GYREFS_GUARD(resumption_after_recovery))
    co_await membership.get_view_condition().wait();
  if (!can_resume(view)) {
    end_session();
    co_await membership.finish_resumption(/*has_resumed=*/false);
    co_return start_serving(instance);
  }

  std::vector<std::shared_ptr<ChangeOutcome>> outcomes;
  for (Call& call : calls_) outcomes.emplace_back(call.shared_from_this(), &call.outcome);
  co_await resolve_outcomes(instance.get_context(), instance.get_inodes(), std::move(outcomes));
  const bool has_all_claims = co_await instance.inherit_session_state(*lapse_->state);
  co_await membership.finish_resumption(/*has_resumed=*/true);
  // A server with an older view would take the locks of the predecessors for those of another node.
  if (GYREFS_GUARD(resumption_view_barrier)) co_await instance.get_locks().wait_for_servers(view.epoch);

  for (auto entry = calls_.begin(); entry != calls_.end();) {
    Call& call = *entry++;
    ChangeOutcome& outcome = call.outcome;
    if (!GYREFS_GUARD(change_outcome)) outcome.state = ChangeOutcome::State::kWithoutEffect;
    outcome.follows_lapse = true;
    outcome.has_change_to_skip = outcome.state == ChangeOutcome::State::kApplied;
    if (outcome.has_change_to_skip) environment_.count_event("probe_change_applied_before_lapse");
    // A call does not say on which claim it relies.
    const bool may_lack_claim =
        !has_all_claims && (call.deadline != TimePoint::max() || !GYREFS_GUARD(release_after_lost_claim));
    if (outcome.state == ChangeOutcome::State::kUnknown || may_lack_claim) {
      environment_.count_event("unrepeatable_call_count");
      call.end();
    } else if (call.has_started) {
      environment_.count_event("repeated_call_count");
    }
  }
  environment_.logger.info("incarnation {} has resumed as incarnation {}", lapse_->holder.incarnation,
                           membership.get_incarnation());
  environment_.count_event("resumption_count");
  lapse_.reset();
  start_serving(instance);
}

}  // namespace gyrefs::fs
