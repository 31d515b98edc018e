#include "manager/quota/usage_poller.h"

#include "runtime/backoff.h"

namespace gyrefs::manager {

// Credit that is no longer held in the first round is in the totals of the second.
Task<PollResult> UsagePoller::poll_members(proto::PollCreditRequest request) {
  request.set_epoch(context_.membership.get_view().epoch);
  PollResult result;
  MemberTables totals;
  const proto::PollUsageRequest usage_request;
  if (!GYREFS_GUARD(quota_poll_order)) totals = co_await run_round(usage_request);
  for (const auto& [member, credit] : co_await run_round(request))
    result.held_credit.add_messages(credit.entries());
  if (GYREFS_GUARD(quota_poll_order)) totals = co_await run_round(usage_request);
  // The base would include a part of the totals of a member that has ended since its answer.
  while (!catalog_.is_retired(catalog_.get_contents().retiring_member))
    co_await catalog_.wait_for_retirement(catalog_.get_contents().retiring_member);
  result.usage = catalog_.get_contents().base_usage;
  for (const auto& [member, member_totals] : totals) {
    if (catalog_.is_retired(member)) continue;
    result.usage.add_messages(member_totals.entries());
    result.truncating_charges.add_messages(member_totals.truncating_charges());
  }
  context_.count_event("quota_poll_count");
  co_return result;
}

template <typename Request>
Task<UsagePoller::MemberTables> UsagePoller::run_round(const Request& request) {
  MemberTables tables;
  TaskGroup calls(context_.runtime);
  for (const auto& [incarnation, member] : context_.membership.get_view().members)
    calls.spawn(poll_member(incarnation, request, tables));
  co_await calls.join();
  co_return tables;
}

template <typename Request>
Task<> UsagePoller::poll_member(Incarnation member, const Request& request, MemberTables& tables) {
  for (Backoff backoff(context_.runtime, kPeerRetry); context_.is_active(member);
       co_await backoff.wait_for_retry()) {
    auto reply = co_await context_.membership.call_member<proto::PollReply>(member, request);
    if (!reply.ok()) continue;
    tables[member] = *std::move(reply);
    co_return;
  }
  // The replay of its writes uses its credit.
  if (GYREFS_GUARD(quota_dead_member)) co_await catalog_.wait_for_retirement(member);
}

}  // namespace gyrefs::manager
