#include "fs/quota/quota_client.h"

#include <absl/cleanup/cleanup.h>

#include "fs/client/metanode_client.h"
#include "fs/metanode/cleaner.h"
#include "fs/snapshot/snapshot_gate.h"
#include "runtime/combinators.h"

namespace gyrefs::fs {
namespace {

// A member that has not settled its credit by then reports it as held, so that one stalled file delays no
// poll.
constexpr Duration kSettlementTimeout = 2s;

// The ids 0 have no limits, so that fsck and the superuser's files need no credit.
std::vector<Account> list_limitable_accounts(InodeAccounts accounts) {
  std::vector<Account> list{{AccountKind::kUser, accounts.user_id},
                            {AccountKind::kGroup, accounts.group_id},
                            {AccountKind::kProject, accounts.project}};
  std::erase_if(list, [](Account account) { return account.id == 0; });
  return list;
}

std::pair<Epoch, uint64_t> parse_poll_number(const proto::PollNumber& message) {
  return {message.term_epoch(), message.index()};
}

}  // namespace

QuotaClient::QuotaClient(const NodeContext& context, rpc::RpcServer& server, InodeCache& inodes,
                         Flusher& flusher, MetadataReader& metadata, storage::ObjectStore& objects,
                         Cleaner& cleaner)
    : context_(context),
      inodes_(inodes),
      flusher_(flusher),
      metadata_(metadata),
      objects_(objects),
      cleaner_(cleaner),
      tasks_(context.tasks),
      service_(context, server) {
  service_.add_method(this, &QuotaClient::report_credit);
  service_.add_method(this, &QuotaClient::report_usage);
}

Task<Result<QuotaCredit>> QuotaClient::reserve_for_write(InodeReference inode, std::optional<uint64_t> offset,
                                                         uint64_t length) {
  // The caller refuses a range beyond kMaxFileSize.
  if (!has_quotas() || length == 0 || length > kMaxFileSize || offset > kMaxFileSize - length)
    co_return QuotaCredit();
  CO_ASSIGN_OR_RETURN(const Attributes attributes, co_await metadata_.get_committed_attributes(inode));
  std::vector<Account> accounts =
      list_limitable_accounts({attributes.user_id, attributes.group_id, attributes.project});
  const auto byte_count = static_cast<int64_t>(length);
  // Concurrent appends would all count the same preallocated bytes.
  if (!offset) co_return co_await reserve(std::move(accounts), {.byte_count = byte_count});
  if (std::ranges::none_of(accounts, [&](Account account) { return balances_[account].is_exhausted; })) {
    Result<QuotaCredit> credit =
        co_await reserve(accounts, {.byte_count = byte_count}, 0, /*is_upper_bound=*/true);
    if (!has_error(credit, EDQUOT)) co_return credit;
    for (const Account account : accounts) balances_[account].is_exhausted = !balances_[account].is_unlimited;
  }
  co_return co_await reserve_for_holes(std::move(inode), std::move(accounts), *offset, byte_count);
}

Task<Result<QuotaCredit>> QuotaClient::reserve_for_creation(InodeAccounts accounts) {
  if (!has_quotas()) co_return QuotaCredit();
  co_return co_await reserve(list_limitable_accounts(accounts), {.inode_count = 1});
}

Task<Result<QuotaCredit>> QuotaClient::reserve_for_chown(InodeId id, AttributeChanges changes) {
  if (!has_quotas() || (!changes.user_id && !changes.group_id)) co_return QuotaCredit();
  const InodeReference inode = inodes_.get(id);
  co_await flusher_.flush(inode);
  proto::GetInodeRequest request;
  request.set_scope(proto::GetInodeRequest::EXACT);
  CO_ASSIGN_OR_RETURN(auto reply, co_await call_metanode<proto::GetInodeReply>(context_, *inode, request));
  proto::Inode& record = *reply.mutable_inode();
  record.set_is_charged(true);
  const InodeAccounts new_accounts{
      .user_id = changes.user_id == record.user_id() ? 0 : changes.user_id.value_or(0),
      .group_id = changes.group_id == record.group_id() ? 0 : changes.group_id.value_or(0)};
  co_return co_await reserve(list_limitable_accounts(new_accounts), get_charge(record));
}

// The allocated bytes of the range get an overdraft, and are counted again under it. A truncation before the
// write then frees no credit for other nodes.
Task<Result<QuotaCredit>> QuotaClient::reserve_for_holes(InodeReference inode, std::vector<Account> accounts,
                                                         uint64_t offset, int64_t length) {
  CO_ASSIGN_OR_RETURN(int64_t hole_bytes, co_await count_hole_bytes(inode, offset, length));
  while (true) {
    Result<QuotaCredit> credit = co_await reserve(accounts, {.byte_count = hole_bytes}, length - hole_bytes);
    if (credit.ok() && hole_bytes == length) co_return credit;
    const int64_t requested_bytes = hole_bytes;
    CO_ASSIGN_OR_RETURN(hole_bytes, co_await count_hole_bytes(inode, offset, length));
    if (credit.ok() && hole_bytes <= requested_bytes) co_return credit;
    // The poll before a refusal flushes the writes of other nodes, which may have filled the holes.
    if (!credit.ok() && hole_bytes >= requested_bytes) co_return credit;
  }
}

Task<Result<int64_t>> QuotaClient::count_hole_bytes(InodeReference inode, uint64_t offset, int64_t length) {
  co_await flusher_.flush(inode);
  int64_t hole_bytes = 0;
  for (Range range{offset, offset + length}; !range.is_empty();) {
    CO_ASSIGN_OR_RETURN(const auto allocation, co_await fetch_allocation(context_, *inode, range));
    for (const proto::FileMapping& hole : allocation.unallocated_ranges())
      hole_bytes += static_cast<int64_t>(hole.length());
    range.begin = allocation.end();
  }
  co_return hole_bytes;
}

// Takes the credit of all accounts at once, so that a recall never waits for a call that waits for credit.
Task<Result<QuotaCredit>> QuotaClient::reserve(std::vector<Account> accounts, Usage usage,
                                               int64_t overdraft_byte_count, bool is_upper_bound) {
  const Usage total = usage + Usage{.byte_count = overdraft_byte_count};
  const auto is_lacking = [&](Account account) { return lacks_credit(account, total); };
  for (const Account account : accounts) {
    const std::shared_ptr<Event> finished = balances_[account].share_request_finished;
    if (finished != nullptr && is_lacking(account)) co_await finished->wait();
  }
  while (std::ranges::any_of(accounts, is_lacking)) {
    bool awaits_truncation = false;
    if (usage.byte_count > 0 && !is_upper_bound && GYREFS_GUARD(quota_truncation_wait)) {
      // A call that exceeds the limit also after a long truncation must get EDQUOT before its timeout.
      const TimePoint deadline = co_await GetCallDeadline();
      awaits_truncation = context_.runtime.get_time() + context_.config.operation_timeout / 2 < deadline;
    }
    CO_RETURN_IF_ERROR(
        co_await request_credit(accounts, usage, overdraft_byte_count, is_upper_bound, awaits_truncation));
  }
  co_return take_credit(std::move(accounts), total);
}

Task<Status> QuotaClient::request_credit(const std::vector<Account>& accounts, Usage usage,
                                         int64_t overdraft_byte_count, bool is_upper_bound,
                                         bool awaits_truncation) {
  const auto finished = std::make_shared<Event>();
  const absl::Cleanup finish_request = [&] {
    for (const Account account : accounts) {
      std::shared_ptr<Event>& event = balances_[account].share_request_finished;
      if (event == finished) event.reset();
    }
    finished->set();
  };
  proto::CreditRequest request;
  request.set_overdraft_byte_count(overdraft_byte_count);
  request.set_is_upper_bound(is_upper_bound);
  request.set_awaits_truncation(awaits_truncation);
  // An account that has enough credit is included, because a recall may take that meanwhile.
  for (const Account account : accounts) {
    proto::CreditRequest::Entry& entry = *request.add_entries();
    serialize_usage(account, usage, *entry.mutable_required());
    Balance& balance = balances_[account];
    if (balance.share_request_finished != nullptr ||
        !lacks_credit(account, usage + Usage{overdraft_byte_count}))
      continue;
    entry.set_requests_share(true);
    balance.share_request_finished = finished;
  }
  context_.count_event("quota_credit_request_count");
  CO_ASSIGN_OR_RETURN(const auto reply, co_await call_leader_service<proto::CreditReply>(context_, request));
  if (reply.is_truncating()) {
    context_.count_event("probe_quota_truncation_wait");
    co_return Status();
  }
  // The leader has forgotten a grant that preceded a poll and was missing in its reply.
  if (parse_poll_number(reply.poll()) < last_poll_ && GYREFS_GUARD(quota_outdated_grant)) {
    context_.count_event("probe_quota_grant_discarded");
    co_return Status();
  }
  for (const Account account : accounts) balances_[account].is_unlimited = true;
  for (const proto::AccountUsage& grant : reply.grants()) {
    Balance& balance = balances_[storage::parse_account(grant)];
    balance.is_unlimited = false;
    balance.available += storage::parse_usage(grant);
    if (grant.byte_count() > usage.byte_count + overdraft_byte_count) balance.is_exhausted = false;
  }
  for (const Account account : accounts) balances_[account].is_exhausted &= !balances_[account].is_unlimited;
  co_return Status();
}

bool QuotaClient::lacks_credit(Account account, Usage usage) {
  const Balance& balance = balances_[account];
  return !balance.is_unlimited && !balance.available.covers(usage);
}

QuotaCredit QuotaClient::take_credit(std::vector<Account> accounts, Usage usage) {
  std::erase_if(accounts, [&](Account account) { return balances_[account].is_unlimited; });
  if (accounts.empty()) return nullptr;
  const uint64_t id = next_reservation_id_++;
  for (const Account account : accounts) {
    Balance& balance = balances_[account];
    balance.available -= usage;
    balance.reserved += usage;
    balance.reservation_ids.insert(id);
  }
  return {this, [accounts = std::move(accounts), usage, id](QuotaClient* client) {
            for (const Account account : accounts) {
              Balance& balance = client->balances_[account];
              balance.reserved -= usage;
              balance.spent += usage;
              balance.reservation_ids.erase(id);
            }
            client->reservation_ended_.notify_all();
          }};
}

Task<Result<proto::PollReply>> QuotaClient::report_credit(const proto::PollCreditRequest& request,
                                                          rpc::CallContext&) {
  co_await context_.membership.wait_for_epoch(request.epoch());
  last_poll_ = std::max(last_poll_, parse_poll_number(request.poll()));
  std::set<Account> requested_accounts;
  for (const auto& message : request.recalled_accounts())
    requested_accounts.insert(storage::parse_account(message));
  std::vector<Account> recalled_accounts;
  for (auto& [account, balance] : balances_) {
    if (!request.recalls_all_accounts() && !requested_accounts.contains(account)) continue;
    recalled_accounts.push_back(account);
    balance.available = {};
    if (GYREFS_GUARD(quota_unlimited_recall)) balance.is_unlimited = false;
  }
  if (request.recalls_all_accounts() || !requested_accounts.empty()) {
    const auto finished = std::make_shared<Event>();
    tasks_.spawn(set_event_after(settle_credit(std::move(recalled_accounts), request.recalls_all_accounts()),
                                 finished));
    co_await finished->wait_until(context_.runtime.get_time() + kSettlementTimeout);
  }
  UsageTable held;
  for (const auto& [account, balance] : balances_) {
    held.add(account, balance.available + balance.reserved);
    if (GYREFS_GUARD(quota_spent_credit)) held.add(account, balance.spent);
  }
  proto::PollReply reply;
  held.serialize(*reply.mutable_entries());
  co_return reply;
}

Task<> QuotaClient::settle_credit(std::vector<Account> accounts, bool flushes_unconditionally) {
  const uint64_t end_id = next_reservation_id_;
  const auto wait_for_calls = [&]() -> Task<bool> {
    for (const Account account : accounts) {
      const std::set<uint64_t>& ids = balances_[account].reservation_ids;
      while (!ids.empty() && *ids.begin() < end_id) co_await reservation_ended_.wait();
    }
    co_return true;
  };
  // Those calls may wait at the gate, and the gate for a creation that waits for this poll.
  co_await run_until_first(context_.runtime, wait_for_calls(), context_.snapshot_gate.wait_until_closed());
  // The credit moves to `reserved`, so that a concurrent settlement does not release it too.
  UsageTable settled;
  for (const Account account : accounts) {
    Balance& balance = balances_[account];
    settled.add(account, balance.spent);
    balance.reserved += std::exchange(balance.spent, {});
  }
  if (flushes_unconditionally || !settled.is_empty()) co_await flusher_.flush_all();
  for (const auto& [account, usage] : settled.get_entries()) balances_[account].reserved -= usage;
  co_await cleaner_.run_now();
}

Task<Result<proto::PollReply>> QuotaClient::report_usage(const proto::PollUsageRequest&, rpc::CallContext&) {
  proto::PollReply reply;
  objects_.get_usage_totals().serialize(*reply.mutable_entries());
  cleaner_.get_truncating_charges().serialize(*reply.mutable_truncating_charges());
  // A crash could otherwise undo a deletion whose bytes the leader has granted again.
  co_await objects_.wait_until_durable();
  co_return reply;
}

}  // namespace gyrefs::fs
