#pragma once

#include "manager/quota/catalog.h"

namespace gyrefs::manager {

// What a poll has found. The usage and the credit together bound the usage until the next grant.
struct PollResult {
  UsageTable usage;
  UsageTable held_credit;
  // The part of `usage` that belongs to files whose truncations are in progress.
  UsageTable truncating_charges;
};

// Collects the credit and the usage totals of all members.
class UsagePoller {
 public:
  UsagePoller(const fs::NodeContext& context, Catalog& catalog) : context_(context), catalog_(catalog) {}

  // Waits for the recovery of each member that does not answer.
  Task<PollResult> poll_members(proto::PollCreditRequest request);

 private:
  using MemberTables = std::map<Incarnation, proto::PollReply>;

  // Returns the replies of the members, except those that are retired first.
  template <typename Request>
  Task<MemberTables> run_round(const Request& request);
  template <typename Request>
  Task<> poll_member(Incarnation member, const Request& request, MemberTables& tables);

  fs::NodeContext context_;
  Catalog& catalog_;
};

}  // namespace gyrefs::manager
