#include "manager/quota/quota_manager.h"

#include <absl/cleanup/cleanup.h>

#include "fs/leader_command.h"

namespace gyrefs::manager {
namespace {

constexpr Duration kSoftLimitPollInterval = 1s;
// Keeps the gauges current, and resets the grace periods of idle accounts.
constexpr Duration kIdlePollInterval = 30s;
constexpr Duration kMaxRecentPollAge = 2s;
// The pause after a poll is this multiple of its duration, up to kMaxPollPause. It bounds the leader's load.
constexpr int kPollPauseFactor = 3;
constexpr Duration kMaxPollPause = 500ms;
// Any user can ask for an exact report, which makes every member flush.
constexpr Duration kMinExactReportInterval = 500ms;
constexpr Duration kMaxGracePeriod = 10 * 365 * 24h;

Status check_limit_change(const proto::SetQuotaRequest& request) {
  const proto::QuotaLimits& limits = request.limits();
  const uint64_t highest_limit = std::max(
      {limits.bytes().hard(), limits.bytes().soft(), limits.inodes().hard(), limits.inodes().soft()});
  if (request.account().kind() >= storage::kAccountKindNames.size() || request.account().id() == 0)
    return make_error(EINVAL, "the account cannot have limits");
  if (highest_limit > kMaxQuotaLimit || limits.grace_period() < 0 ||
      limits.grace_period() > kMaxGracePeriod.count())
    return make_error(ERANGE, "a limit exceeds 2^60, or the grace period exceeds 10 years");
  return {};
}

}  // namespace

QuotaManager::QuotaManager(const fs::NodeContext& context, rpc::RpcServer& server,
                           storage::ObjectStore& objects, cluster::ClusterManager& manager)
    : context_(context),
      manager_(manager),
      catalog_(context, objects),
      tasks_(context.tasks),
      service_(context, server) {
  poll_number_.set_term_epoch(context.membership.get_view().epoch);
  service_.add_method(this, &QuotaManager::handle_credit_request);
  service_.add_method(this, &QuotaManager::handle_set_quota);
  service_.add_method(this, &QuotaManager::handle_rewrite);
  service_.add_method(this, &QuotaManager::handle_report);
}

void QuotaManager::start() { tasks_.spawn(open_catalog()); }

Task<> QuotaManager::open_catalog() {
  co_await catalog_.open();
  tasks_.spawn(retire_recovered_members());
  // A restored cluster record lacks the flag.
  if (!limits_.empty()) co_await enable_quotas();
  catalog_opened_.set();
  co_await run_periodic_polls();
}

// The next poll makes the members wait for the epoch of this member's view, which lags the commit.
Task<> QuotaManager::enable_quotas() {
  cluster::Membership& membership = context_.membership;
  if (!membership.get_view().has_quotas) co_await manager_.enable_quotas(membership.get_incarnation());
  while (!membership.get_view().has_quotas) co_await membership.get_view_condition().wait();
}

Task<> QuotaManager::run_periodic_polls() {
  for (;; co_await context_.runtime.sleep_for(kSoftLimitPollInterval)) {
    if (limits_.empty()) continue;
    PollRequest request{.recalled_accounts = ledger_.list_accounts_near_soft_limit()};
    if (!request.recalled_accounts.empty() ||
        context_.runtime.get_time() >= last_poll_end_time_ + kIdlePollInterval)
      co_await submit_request(std::move(request));
  }
}

Task<> QuotaManager::retire_recovered_members() {
  std::map<Incarnation, std::optional<UsageTable>> totals;
  const auto read_totals = [&](Incarnation member) -> Task<> {
    auto member_totals = co_await storage::read_usage_totals(context_, context_.blocks, member);
    totals[member] = std::move(member_totals);
  };
  while (true) {
    TaskGroup reads(context_.runtime);
    for (const auto& [incarnation, member] : context_.membership.get_view().members) {
      if (context_.is_recovered(incarnation) && !catalog_.is_retired(incarnation))
        reads.spawn(read_totals(incarnation));
    }
    if (reads.is_empty()) {
      co_await context_.membership.get_view_condition().wait();
    } else {
      co_await reads.join();
      co_await catalog_.retire_members(std::exchange(totals, {}));
    }
  }
}

Task<> QuotaManager::wait_for_retirement(std::vector<Incarnation> members) {
  for (const Incarnation member : members) co_await catalog_.wait_for_retirement(member);
}

Task<> QuotaManager::submit_request(PollRequest request) {
  (co_await polls_.submit({}, std::make_shared<PollRequest>(std::move(request)))).IgnoreError();
}

Task<Status> QuotaManager::run_poll(std::monostate, const Batcher<PollRequest>::Batch& batch) {
  co_await catalog_opened_.wait();
  Runtime& runtime = context_.runtime;
  if (runtime.get_time() < next_poll_time_) co_await runtime.sleep_until(next_poll_time_);
  proto::PollCreditRequest poll;
  std::set<Account> recalled_accounts;
  for (const auto& request : batch) {
    if (request->limit_change)
      request->change_status = co_await change_limits(request->sender, *request->limit_change);
    if (request->recalls_all_accounts || !is_ledger_complete_) poll.set_recalls_all_accounts(true);
    recalled_accounts.insert(request->recalled_accounts.begin(), request->recalled_accounts.end());
  }
  for (const Account account : recalled_accounts) serialize_usage(account, {}, *poll.add_recalled_accounts());

  const TimePoint start_time = runtime.get_time();
  poll_number_.set_index(poll_number_.index() + 1);
  *poll.mutable_poll() = poll_number_;
  ledger_.start_poll();
  ledger_.finish_poll(co_await poller_.poll_members(std::move(poll)));
  is_ledger_complete_ = true;
  last_poll_end_time_ = runtime.get_time();
  next_poll_time_ =
      last_poll_end_time_ + std::min(kPollPauseFactor * (last_poll_end_time_ - start_time), kMaxPollPause);
  if (LimitTable changes = ledger_.update_grace_periods(runtime.get_wall_time()); !changes.empty())
    co_await catalog_.store_limits(std::move(changes));

  // An overdraft is always granted, so it comes last.
  for (const bool has_overdraft : {false, true}) {
    for (const auto& request : batch) {
      if (request->credit_request && (request->credit_request->overdraft_byte_count() > 0) == has_overdraft)
        request->credit_reply = grant_credit(*request->credit_request);
    }
  }
  co_return Status();
}

Task<Status> QuotaManager::change_limits(Incarnation sender, const proto::SetQuotaRequest& request) {
  if (std::ranges::count(catalog_.get_contents().recent_request_ids, request.request_id()) > 0 &&
      GYREFS_GUARD(limit_request_id))
    co_return Status();
  co_await enable_quotas();
  CO_RETURN_IF_ERROR(co_await fs::admit_leader_command(context_, sender, request.lease_id()));
  const Account account = storage::parse_account(request.account());
  proto::QuotaLimits limits = limits_.contains(account) ? limits_.at(account) : proto::QuotaLimits();
  limits.MergeFrom(request.limits());
  // The next poll starts a new grace period.
  if (request.limits().bytes().has_soft() || request.limits().has_grace_period())
    limits.mutable_bytes()->clear_grace_end_time();
  if (request.limits().inodes().has_soft() || request.limits().has_grace_period())
    limits.mutable_inodes()->clear_grace_end_time();
  is_ledger_complete_ = false;
  const LimitTable changes{{account, std::move(limits)}};
  co_await catalog_.store_limits(changes, request.request_id());
  co_return Status();
}

Result<proto::CreditReply> QuotaManager::grant_credit(const proto::CreditRequest& request) {
  ASSIGN_OR_RETURN(const UsageTable grants,
                   ledger_.grant_credit(request, context_.membership.get_view().members.size(),
                                        context_.runtime.get_wall_time()));
  proto::CreditReply reply;
  grants.serialize(*reply.mutable_grants());
  *reply.mutable_poll() = poll_number_;
  return reply;
}

Task<Result<proto::CreditReply>> QuotaManager::handle_credit_request(const proto::CreditRequest& request,
                                                                     rpc::CallContext&) {
  co_await catalog_opened_.wait();
  std::set<Account> accounts;
  for (const proto::CreditRequest::Entry& entry : request.entries()) {
    const Account account = storage::parse_account(entry.required());
    if (limits_.contains(account)) accounts.insert(account);
  }
  // The usage may have been within the soft limit since the last poll, which ends the grace period.
  if (context_.runtime.get_time() > last_poll_end_time_ + kSoftLimitPollInterval &&
      std::ranges::any_of(accounts,
                          [&](Account account) { return ledger_.is_idle_in_grace_period(account); }))
    co_await submit_request({});
  const bool is_contended =
      std::ranges::any_of(accounts, [&](Account account) { return contended_accounts_.contains(account); });
  if (accounts.empty() || ((is_ledger_complete_ || !GYREFS_GUARD(quota_first_poll)) && !is_contended)) {
    if (Result<proto::CreditReply> reply = grant_credit(request); reply.ok()) co_return reply;
  }
  contended_accounts_.insert(accounts.begin(), accounts.end());
  const absl::Cleanup end_contention = [&] {
    for (const Account account : accounts) contended_accounts_.erase(contended_accounts_.find(account));
  };
  const auto poll = std::make_shared<PollRequest>();
  poll->recalled_accounts = accounts;
  poll->credit_request = request;
  CO_RETURN_IF_ERROR(co_await polls_.submit({}, poll));
  if (!has_error(poll->credit_reply, EDQUOT)) co_return std::move(poll->credit_reply);
  if (request.awaits_truncation() &&
      ledger_.may_fit_after_truncations(request, context_.runtime.get_wall_time())) {
    proto::CreditReply reply;
    reply.set_is_truncating(true);
    co_return reply;
  }
  context_.count_event("quota_refusal_count");
  co_return std::move(poll->credit_reply);
}

Task<Result<proto::SetQuotaReply>> QuotaManager::handle_set_quota(const proto::SetQuotaRequest& request,
                                                                  rpc::CallContext& call) {
  CO_RETURN_IF_ERROR(check_limit_change(request));
  const auto poll = std::make_shared<PollRequest>();
  poll->limit_change = request;
  poll->sender = call.caller;
  CO_RETURN_IF_ERROR(co_await polls_.submit({}, poll));
  CO_RETURN_IF_ERROR(poll->change_status);
  co_return proto::SetQuotaReply();
}

Task<Result<proto::RewriteCatalogReply>> QuotaManager::handle_rewrite(const proto::RewriteCatalogRequest&,
                                                                      rpc::CallContext&) {
  co_await catalog_opened_.wait();
  co_await catalog_.rewrite();
  co_return proto::RewriteCatalogReply();
}

Task<Result<proto::QuotaReportReply>> QuotaManager::handle_report(const proto::QuotaReportRequest& request,
                                                                  rpc::CallContext&) {
  co_await catalog_opened_.wait();
  std::set<Account> accounts;
  for (const auto& message : request.accounts()) accounts.insert(storage::parse_account(message));
  const bool is_exact = request.freshness() == proto::QuotaReportRequest::EXACT;
  bool needs_poll = is_exact || !is_ledger_complete_;
  if (request.freshness() == proto::QuotaReportRequest::RECENT) {
    std::erase_if(accounts, [&](Account account) { return !limits_.contains(account); });
    needs_poll = !accounts.empty() && context_.runtime.get_time() > last_poll_end_time_ + kMaxRecentPollAge;
  }
  if (is_exact) {
    co_await context_.runtime.sleep_until(std::max(next_exact_report_time_, context_.runtime.get_time()));
    next_exact_report_time_ = context_.runtime.get_time() + kMinExactReportInterval;
  }
  if (needs_poll) {
    PollRequest poll{.recalls_all_accounts = is_exact};
    co_await submit_request(std::move(poll));
  }
  if (request.accounts().empty()) {
    for (const auto& [account, usage] : ledger_.get_usage().get_entries()) accounts.insert(account);
    for (const auto& [account, limits] : limits_) accounts.insert(account);
    if (request.has_previous_account())
      accounts.erase(accounts.begin(),
                     accounts.upper_bound(storage::parse_account(request.previous_account())));
    if (accounts.size() > request.max_count())
      accounts.erase(std::next(accounts.begin(), request.max_count()), accounts.end());
  }
  proto::QuotaReportReply reply;
  for (const Account account : accounts) {
    proto::QuotaReportReply::Entry& entry = *reply.add_entries();
    serialize_usage(account, ledger_.get_usage().get_usage(account), *entry.mutable_usage());
    if (limits_.contains(account)) *entry.mutable_limits() = limits_.at(account);
  }
  co_return reply;
}

void QuotaManager::collect_gauges(GaugeList& gauges) const {
  if (last_poll_end_time_ == TimePoint::min()) return;
  for (const auto& [account, limits] : limits_) {
    const std::map<std::string, std::string> labels{
        {"kind", storage::kAccountKindNames.at(static_cast<size_t>(account.kind))},
        {"id", std::to_string(account.id)}};
    const Usage usage = ledger_.get_usage().get_usage(account);
    gauges.add("quota_used_bytes", std::max<int64_t>(usage.byte_count, 0), labels);
    gauges.add("quota_used_inodes", std::max<int64_t>(usage.inode_count, 0), labels);
    for (const auto& [name, limit] : {std::pair("quota_hard_limit_bytes", limits.bytes().hard()),
                                      std::pair("quota_soft_limit_bytes", limits.bytes().soft()),
                                      std::pair("quota_hard_limit_inodes", limits.inodes().hard()),
                                      std::pair("quota_soft_limit_inodes", limits.inodes().soft())}) {
      if (limit != 0) gauges.add(name, limit, labels);
    }
  }
}

}  // namespace gyrefs::manager
