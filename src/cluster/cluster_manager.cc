#include "cluster/cluster_manager.h"

#include "base/guard.h"
#include "base/timeouts.h"
#include "cluster/disk_admission.h"
#include "cluster/election.h"
#include "cluster/settings_service.h"
#include "cluster/waiting_node_reporter.h"

namespace gyrefs::cluster {
namespace {

// The sender of a request may get its reply from another manager. A later execution of one of these types
// could then undo a subsequent change, so a manager without a term refuses them at once.
template <typename Request>
constexpr bool kIsOrderDependent =
    std::is_same_v<Request, proto::ChangeDiskRequest> || std::is_same_v<Request, proto::UpdateDamageRequest>;

}  // namespace

// Routes requests to the current LeaderTerm.
class ClusterManager::Implementation {
 public:
  Implementation(const Environment& environment, rpc::RpcServer& server, std::string name)
      : environment_(environment),
        server_(server),
        stamps_(environment),
        election_(environment, server, name, stamps_),
        settings_service_(environment, server, std::move(name),
                          [this] { return election_.get_serving_term() != nullptr; }),
        waiting_nodes_(environment),
        disk_admission_(environment),
        service_(environment, server) {
    service_.add_method(this, &Implementation::handle_join);
    service_.add_method(this, &Implementation::handle_renewal);
    service_.add_method(this, &Implementation::handle_disk_renewal);
    service_.add_method(this, &Implementation::handle_disk_admission);
    service_.add_method(this, &Implementation::handle_stamp_report);
    service_.add_method(this, &Implementation::handle_waiting_node_fetch);
    add_method<proto::ReportWaitingNodesRequest, proto::ReportWaitingNodesReply>();
    add_method<proto::AnnounceDiskStopRequest, proto::AnnounceDiskStopReply>();
    add_method<proto::FetchClusterViewRequest, proto::FetchClusterViewReply>();
    add_method<proto::ExpelMemberRequest, proto::ExpelMemberReply>();
    add_method<proto::ReleaseLeaseRequest, proto::ReleaseLeaseReply>();
    add_method<proto::ChangeDiskRequest, proto::ChangeDiskReply>();
    add_method<proto::UpdateDamageRequest, proto::UpdateDamageReply>();
    add_method<proto::StoreLockFiltersRequest, proto::StoreLockFiltersReply>();
    // An alert on the increase of a counter needs a sample from before the first event.
    environment.metrics.get_counter("forced_expulsion_count");
    environment.metrics.get_counter("committed_lapse_count");
    environment.metrics.get_counter("committed_resumption_count");
    environment.metrics.get_counter("delayed_join_count");
    environment.metrics.get_counter("committed_expulsion_count");
    environment.metrics.get_histogram("fence_latency");
    environment.metrics.get_histogram("recovery_latency");
  }

  void set_unused_disk_predicate(std::function<bool(DiskId)> is_unused) {
    election_.set_unused_disk_predicate(is_unused);
    disk_admission_.set_unused_disk_predicate(std::move(is_unused));
  }

  DiskAdmissionControl& get_disk_admission() { return disk_admission_; }

  std::vector<Incarnation> list_silent_members() const {
    const std::shared_ptr<LeaderTerm> term = election_.get_serving_term();
    if (term == nullptr) return {};
    std::vector<Incarnation> members = term->get_leases().list_silent_members();
    for (const auto& [incarnation, member] : term->get_committer().get_view().members) {
      if (member.state == MemberState::kExpelled || member.state == MemberState::kFenced)
        members.push_back(incarnation);
    }
    return members;
  }

  // Commits `change` in a view whose leader is `leader`. After a lost term it may be applied again.
  Task<> commit_as_leader(Incarnation leader, ViewCommitter::Change change) {
    while (true) {
      const std::shared_ptr<LeaderTerm> term = co_await election_.wait_for_term(TimePoint::max());
      ViewCommitter& committer = term->get_committer();
      if (committer.get_view().leader != leader || leader == kNoIncarnation ||
          !server_.accepts_history(committer.get_view().stamp)) {
        co_await committer.get_change_condition().wait();
        continue;
      }
      const auto is_applied = std::make_shared<bool>(false);
      const bool is_committed =
          co_await committer.commit_change([leader, change, is_applied](ClusterView& view) {
            *is_applied = view.leader == leader;
            if (*is_applied) change(view);
          });
      if (is_committed && *is_applied) co_return;
    }
  }

 private:
  template <typename Request, typename Reply>
  void add_method() {
    service_.add_method(this, &Implementation::forward_to_term<Request, Reply>);
  }

  // Polls the votes for a request that has found no leader. If `holds_request`, waits for a term meanwhile,
  // so that the request is answered as soon as this process wins.
  Task<std::shared_ptr<LeaderTerm>> wait_for_election(bool holds_request = true) {
    if (!election_.is_eligible()) co_return nullptr;
    const TimePoint deadline =
        environment_.runtime.get_time() + LeaseTiming(environment_.config).base_period / 10;
    election_.poll_votes_until(deadline);
    if (!holds_request) co_return nullptr;
    co_return co_await election_.wait_for_term(deadline);
  }

  template <typename Request, typename Reply>
  Task<Result<Reply>> forward_to_term(const Request& request, rpc::CallContext&) {
    std::shared_ptr<LeaderTerm> term = election_.get_serving_term();
    if (term == nullptr) term = co_await wait_for_election(!kIsOrderDependent<Request>);
    if (term == nullptr) co_return make_not_leader_error();
    co_return co_await term->handle(request);
  }

  Task<Result<proto::JoinClusterReply>> handle_join(const proto::JoinClusterRequest& request,
                                                    rpc::CallContext& context) {
    if (request.member().role() == static_cast<uint32_t>(MemberRole::kManager)) {
      election_.note_manager_join(request.member().name());
    } else {
      record_waiting_node(request.member().join_id());
    }
    if (election_.get_serving_term() != nullptr || !GYREFS_GUARD(held_join))
      co_return co_await forward_to_term<proto::JoinClusterRequest, proto::JoinClusterReply>(request,
                                                                                             context);
    // Another manager may admit the sender meanwhile, which may even leave again. So it repeats its request.
    if (co_await wait_for_election() == nullptr) co_return make_not_leader_error();
    co_return proto::JoinClusterReply();
  }

  Task<Result<proto::RenewMemberLeaseReply>> handle_renewal(const proto::RenewMemberLeaseRequest& request,
                                                            rpc::CallContext& context) {
    record_waiting_node(request.join_id());
    return forward_to_term<proto::RenewMemberLeaseRequest, proto::RenewMemberLeaseReply>(request, context);
  }

  Task<Result<proto::RenewDiskLeaseReply>> handle_disk_renewal(const proto::RenewDiskLeaseRequest& request,
                                                               rpc::CallContext& context) {
    record_waiting_node(request.disk().name());
    return forward_to_term<proto::RenewDiskLeaseRequest, proto::RenewDiskLeaseReply>(request, context);
  }

  Task<Result<proto::RequestDiskAdmissionReply>> handle_disk_admission(
      const proto::RequestDiskAdmissionRequest& request, rpc::CallContext&) {
    const std::shared_ptr<LeaderTerm> term = election_.get_serving_term();
    if (term == nullptr) co_return make_not_leader_error();
    co_return co_await disk_admission_.handle_request(term->get_committer().get_view(), request);
  }

  Task<Result<proto::ReportStampReply>> handle_stamp_report(const proto::ReportStampRequest& request,
                                                            rpc::CallContext&) {
    const std::shared_ptr<LeaderTerm> term = election_.get_serving_term();
    if (term == nullptr) co_return co_await stamps_.judge_without_leader(request);
    Result<proto::ReportStampReply> reply =
        stamps_.judge_as_leader(request, term->get_committer().get_view());
    if (reply.ok() && reply->verdict() == proto::ReportStampReply::DIVERGED && GYREFS_GUARD(diverged_leader))
      term->get_committer().end_commits(ViewCommitter::Outcome::kLeaseLost);
    co_return reply;
  }

  Task<Result<proto::FetchWaitingNodesReply>> handle_waiting_node_fetch(
      const proto::FetchWaitingNodesRequest&, rpc::CallContext&) {
    proto::FetchWaitingNodesReply reply;
    *reply.mutable_report() = waiting_nodes_.make_report();
    co_return reply;
  }

  // Only a manager that campaigns could take the role over.
  void record_waiting_node(const WaitingNodeReporter::SenderId& sender) {
    if (election_.get_serving_term() == nullptr && election_.is_eligible())
      waiting_nodes_.record_request(sender);
  }

  Environment environment_;
  const rpc::RpcServer& server_;
  StampRegistry stamps_;
  Election election_;
  SettingsService settings_service_;
  WaitingNodeReporter waiting_nodes_;
  DiskAdmissionControl disk_admission_;
  rpc::RpcService service_;
};

ClusterManager::ClusterManager(const Environment& environment, rpc::RpcServer& server, std::string name)
    : implementation_(std::make_unique<Implementation>(environment, server, std::move(name))) {}

ClusterManager::~ClusterManager() = default;

void ClusterManager::set_rebuilt_disk_predicate(std::function<bool(DiskId, uint64_t)> is_rebuilt) {
  implementation_->get_disk_admission().set_rebuilt_disk_predicate(std::move(is_rebuilt));
}

void ClusterManager::set_unused_disk_predicate(std::function<bool(DiskId)> is_unused) {
  implementation_->set_unused_disk_predicate(std::move(is_unused));
}

std::vector<Incarnation> ClusterManager::list_silent_members() const {
  return implementation_->list_silent_members();
}

Task<Epoch> ClusterManager::allocate_epoch(Incarnation leader) {
  const auto epoch = std::make_shared<Epoch>();
  co_await implementation_->commit_as_leader(leader, [epoch](ClusterView& view) { *epoch = ++view.epoch; });
  co_return *epoch;
}

Task<> ClusterManager::advance_members(Incarnation leader, std::vector<Incarnation> members,
                                       MemberState state) {
  return implementation_->commit_as_leader(leader, [members = std::move(members), state](ClusterView& view) {
    for (const Incarnation incarnation : members) {
      const MemberState current_state = view.get_state(incarnation);
      if (current_state >= MemberState::kFenced && current_state < state)
        view.members.at(incarnation).state = state;
    }
  });
}

Task<> ClusterManager::enable_quotas(Incarnation leader) {
  return implementation_->commit_as_leader(leader, [](ClusterView& view) { view.has_quotas = true; });
}

Task<Epoch> ClusterManager::change_snapshots(Incarnation leader, SnapshotChange change) {
  const auto epoch = std::make_shared<Epoch>();
  const ViewCommitter::Change change_view = [epoch, change = std::move(change)](ClusterView& view) {
    // Without this step, a commit that changes nothing would keep the previous epoch.
    *epoch = ++view.epoch;
    change(view, view.snapshots);
  };
  co_await implementation_->commit_as_leader(leader, change_view);
  co_return *epoch;
}

Task<> ClusterManager::remove_members(Incarnation leader, std::vector<Incarnation> members) {
  return implementation_->commit_as_leader(leader, [members = std::move(members)](ClusterView& view) {
    for (const Incarnation incarnation : members) {
      if (view.get_state(incarnation) == MemberState::kRecovered && !view.is_lapsed(incarnation))
        view.members.erase(incarnation);
    }
  });
}

}  // namespace gyrefs::cluster
