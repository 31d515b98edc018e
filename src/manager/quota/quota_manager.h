#pragma once

#include "cluster/cluster_manager.h"
#include "manager/quota/quota_ledger.h"
#include "runtime/batcher.h"

namespace gyrefs::manager {

// Keeps the usage and the limits of all accounts, and grants credit, on the leader. See
// docs/internals/quotas.md.
class QuotaManager {
 public:
  QuotaManager(const fs::NodeContext& context, rpc::RpcServer& server, storage::ObjectStore& objects,
               cluster::ClusterManager& manager);

  // Called once the metadata log of every earlier leader is replayed. All other calls wait for it.
  void start();
  // Returns once the catalog has the usage totals of the recovered `members`, so that their logs can be
  // deleted.
  Task<> wait_for_retirement(std::vector<Incarnation> members);

 private:
  // Work that needs a poll.
  struct PollRequest {
    std::set<Account> recalled_accounts;
    bool recalls_all_accounts = false;
    // Applied before the poll.
    std::optional<proto::SetQuotaRequest> limit_change;
    Incarnation sender = kNoIncarnation;
    Status change_status;
    // Decided after the poll.
    std::optional<proto::CreditRequest> credit_request;
    Result<proto::CreditReply> credit_reply = make_error(ClusterError::kConflict);
  };

  Task<> open_catalog();
  Task<> retire_recovered_members();
  Task<> enable_quotas();
  Task<> run_periodic_polls();
  Task<> submit_request(PollRequest request);
  Task<Status> run_poll(std::monostate, const Batcher<PollRequest>::Batch& batch);
  Task<Status> change_limits(Incarnation sender, const proto::SetQuotaRequest& request);
  Result<proto::CreditReply> grant_credit(const proto::CreditRequest& request);
  void collect_gauges(GaugeList& gauges) const;

  Task<Result<proto::CreditReply>> handle_credit_request(const proto::CreditRequest& request,
                                                         rpc::CallContext&);
  Task<Result<proto::SetQuotaReply>> handle_set_quota(const proto::SetQuotaRequest& request,
                                                      rpc::CallContext&);
  Task<Result<proto::RewriteCatalogReply>> handle_rewrite(const proto::RewriteCatalogRequest&,
                                                          rpc::CallContext&);
  Task<Result<proto::QuotaReportReply>> handle_report(const proto::QuotaReportRequest& request,
                                                      rpc::CallContext&);

  fs::NodeContext context_;
  cluster::ClusterManager& manager_;
  Catalog catalog_;
  const LimitTable& limits_ = catalog_.get_contents().limits;
  Event catalog_opened_;
  UsagePoller poller_{context_, catalog_};
  QuotaLedger ledger_{limits_};
  // Of the last poll that has started.
  proto::PollNumber poll_number_;
  // A poll has recalled all credit since this term began, and since the last change of a limit.
  bool is_ledger_complete_ = false;
  TimePoint last_poll_end_time_ = TimePoint::min();
  TimePoint next_poll_time_ = TimePoint::min();
  TimePoint next_exact_report_time_ = TimePoint::min();
  // The accounts of the credit requests that wait for a poll, which no later request may overtake.
  std::multiset<Account> contended_accounts_;
  GaugeRegistration gauges_ =
      context_.metrics.register_gauges(std::bind_front(&QuotaManager::collect_gauges, this));
  Batcher<PollRequest> polls_{context_, std::bind_front(&QuotaManager::run_poll, this)};
  TaskGroup tasks_;
  rpc::RpcService service_;
};

}  // namespace gyrefs::manager
