#include "manager/quota/quota_ledger.h"

#include <fmt/format.h>

#include "fs/quota/grace_period.h"

namespace gyrefs::manager {
namespace {

// Bytes or inodes.
struct Resource {
  int64_t Usage::* count;
  const proto::ResourceLimits& (proto::QuotaLimits::*get_limits)() const;
  proto::ResourceLimits* (proto::QuotaLimits::*get_mutable_limits)();
  const char* name;
};

constexpr std::array kResources{
    Resource{&Usage::byte_count, &proto::QuotaLimits::bytes, &proto::QuotaLimits::mutable_bytes, "byte"},
    Resource{&Usage::inode_count, &proto::QuotaLimits::inodes, &proto::QuotaLimits::mutable_inodes, "inode"}};

int64_t decode_limit(uint64_t limit) { return limit == 0 ? kMaxQuotaLimit : static_cast<int64_t>(limit); }

int64_t get_enforced_limit(const proto::ResourceLimits& limits, WallTime now) {
  const bool is_grace_over = limits.grace_end_time() != 0 && now >= limits.grace_end_time();
  return std::min(decode_limit(limits.hard()), is_grace_over ? decode_limit(limits.soft()) : kMaxQuotaLimit);
}

}  // namespace

void QuotaLedger::finish_poll(PollResult result) {
  usage_ = std::move(result.usage);
  truncating_charges_ = std::move(result.truncating_charges);
  outstanding_credit_ = std::move(result.held_credit);
  if (GYREFS_GUARD(quota_concurrent_grant)) outstanding_credit_.add(credit_since_poll_start_);
}

Result<UsageTable> QuotaLedger::grant_credit(const proto::CreditRequest& request, size_t member_count,
                                             WallTime now) {
  UsageTable grants;
  bool has_conflict = false;
  for (const proto::CreditRequest::Entry& entry : request.entries()) {
    const Account account = storage::parse_account(entry.required());
    const auto account_limits = limits_.find(account);
    if (account_limits == limits_.end()) continue;
    const Usage usage = usage_.get_usage(account);
    const Usage bound = usage + outstanding_credit_.get_usage(account);
    Usage grant = storage::parse_usage(entry.required());
    for (const Resource& resource : kResources) {
      int64_t& count = grant.*resource.count;
      if (count == 0) continue;
      const proto::ResourceLimits& limits = (account_limits->second.*resource.get_limits)();
      int64_t limit = get_enforced_limit(limits, now);
      if (count > limit - usage.*resource.count) {
        return make_error(
            EDQUOT, fmt::format("{} {} has reached its {} limit",
                                storage::kAccountKindNames.at(static_cast<size_t>(account.kind)), account.id,
                                resource.name));
      }
      has_conflict |= count > limit - bound.*resource.count;
      // Credit beyond a soft limit costs a poll each second.
      if (bound.*resource.count < decode_limit(limits.soft()))
        limit = std::min(limit, decode_limit(limits.soft()));
      if (entry.requests_share())
        count = std::max(count, (limit - bound.*resource.count) / static_cast<int64_t>(2 * member_count));
    }
    grants.add(account, grant + Usage{.byte_count = request.overdraft_byte_count()});
  }
  if (has_conflict && request.is_upper_bound()) return make_error(EDQUOT, "the credit is in use");
  if (has_conflict) return make_error(ClusterError::kConflict);
  outstanding_credit_.add(grants);
  credit_since_poll_start_.add(grants);
  return grants;
}

bool QuotaLedger::may_fit_after_truncations(const proto::CreditRequest& request, WallTime now) const {
  return std::ranges::all_of(request.entries(), [&](const proto::CreditRequest::Entry& entry) {
    const Account account = storage::parse_account(entry.required());
    const auto account_limits = limits_.find(account);
    if (account_limits == limits_.end()) return true;
    const Usage usage =
        usage_.get_usage(account) + Usage{.byte_count = -truncating_charges_.get_usage(account).byte_count};
    const Usage required = storage::parse_usage(entry.required());
    return std::ranges::all_of(kResources, [&](const Resource& resource) {
      const int64_t limit = get_enforced_limit((account_limits->second.*resource.get_limits)(), now);
      return required.*resource.count == 0 || required.*resource.count <= limit - usage.*resource.count;
    });
  });
}

std::set<Account> QuotaLedger::list_accounts_near_soft_limit() const {
  std::set<Account> accounts;
  for (const auto& [account, limits] : limits_) {
    const Usage credit = outstanding_credit_.get_usage(account);
    const Usage bound = usage_.get_usage(account) + credit;
    for (const Resource& resource : kResources) {
      const uint64_t soft_limit = (limits.*resource.get_limits)().soft();
      if (soft_limit != 0 && credit.*resource.count > 0 && bound.*resource.count > decode_limit(soft_limit))
        accounts.insert(account);
    }
  }
  return accounts;
}

bool QuotaLedger::is_idle_in_grace_period(Account account) const {
  return std::ranges::any_of(kResources, [&](const Resource& resource) {
    return (limits_.at(account).*resource.get_limits)().grace_end_time() != 0 &&
           outstanding_credit_.get_usage(account).*resource.count == 0;
  });
}

LimitTable QuotaLedger::update_grace_periods(WallTime now) const {
  LimitTable changes;
  for (const auto& [account, limits] : limits_) {
    for (const Resource& resource : kResources) {
      const proto::ResourceLimits& resource_limits = (limits.*resource.get_limits)();
      const bool is_exceeded =
          usage_.get_usage(account).*resource.count > decode_limit(resource_limits.soft());
      if (is_exceeded == (resource_limits.grace_end_time() != 0)) continue;
      proto::QuotaLimits& changed = changes.try_emplace(account, limits).first->second;
      (changed.*resource.get_mutable_limits)()->set_grace_end_time(
          is_exceeded ? now + fs::get_grace_period(limits).count() : 0);
    }
  }
  return changes;
}

}  // namespace gyrefs::manager
