#pragma once

#include "manager/quota/usage_poller.h"

namespace gyrefs::manager {

// The largest limit. It also applies to a resource without one, so that no sum overflows.
constexpr int64_t kMaxQuotaLimit = int64_t{1} << 60;

// The leader's upper bound of each account's usage, and the decisions that follow from it. It does no I/O.
class QuotaLedger {
 public:
  explicit QuotaLedger(const LimitTable& limits) : limits_(limits) {}

  void start_poll() { credit_since_poll_start_ = {}; }
  void finish_poll(PollResult result);
  // As of the last poll.
  const UsageTable& get_usage() const { return usage_; }

  // Fails with EDQUOT if the usage of the last poll excludes `request`, and with kConflict if the outstanding
  // credit does. A share is the remainder divided by twice `member_count`.
  Result<UsageTable> grant_credit(const proto::CreditRequest& request, size_t member_count, WallTime now);
  // Returns true if `request` is within the limits once the truncations of the last poll have emptied their
  // files.
  bool may_fit_after_truncations(const proto::CreditRequest& request, WallTime now) const;
  // Returns the accounts whose outstanding credit may take them beyond a soft limit.
  std::set<Account> list_accounts_near_soft_limit() const;
  // Returns true if a grace period of `account` runs, and no outstanding credit causes polls of it.
  bool is_idle_in_grace_period(Account account) const;
  // Returns the limits whose grace period begins or is reset with the usage of the last poll.
  LimitTable update_grace_periods(WallTime now) const;

 private:
  const LimitTable& limits_;
  UsageTable usage_;
  UsageTable truncating_charges_;
  // Held in the last poll, or granted since its start.
  UsageTable outstanding_credit_;
  UsageTable credit_since_poll_start_;
};

}  // namespace gyrefs::manager
