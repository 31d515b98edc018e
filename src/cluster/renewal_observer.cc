#include "cluster/renewal_observer.h"

#include "base/timeouts.h"
#include "runtime/combinators.h"

namespace gyrefs::cluster {
namespace {

// LeaderClient repeats a request at least four times in this time.
Duration get_observation_duration(const Config& config) { return LeaseTiming(config).base_period * 2 / 5; }

}  // namespace

RenewalObserver::RenewalObserver(const Environment& environment, rpc::RpcServer& server)
    : environment_(environment), server_(server), service_(environment, server) {
  service_.add_method(this, &RenewalObserver::observe_renewals);
}

void RenewalObserver::record_renewal(Incarnation incarnation) {
  for (Observation& observation : observations_) observation.incarnations.insert(incarnation);
}

Task<Result<proto::ObserveRenewalsReply>> RenewalObserver::observe_renewals(
    const proto::ObserveRenewalsRequest& /*request*/, rpc::CallContext& /*context*/) {
  Observation observation;
  observations_.push_back(observation);
  co_await environment_.runtime.sleep_for(get_observation_duration(environment_.config));
  proto::ObserveRenewalsReply reply;
  reply.mutable_incarnations()->Add(observation.incarnations.begin(), observation.incarnations.end());
  reply.set_manager_incarnation(server_.get_incarnation());
  co_return reply;
}

Task<Result<std::set<Incarnation>>> list_renewing_nodes(Environment environment, rpc::RpcClient& rpc) {
  using Reply = proto::ObserveRenewalsReply;
  const proto::ObserveRenewalsRequest request;
  std::vector<Task<Result<Reply>>> calls;
  calls.reserve(environment.config.managers.size());
  for (const ManagerConfig& manager : environment.config.managers) {
    calls.push_back(rpc.call<Reply>(rpc::Peer{manager.address}, request,
                                    {.timeout = get_observation_duration(environment.config) * 3 / 2}));
  }
  std::vector<Result<Reply>> replies = co_await collect_all(environment.runtime, std::move(calls));
  std::erase_if(replies, [](const Result<Reply>& reply) { return !reply.ok(); });
  if (replies.empty()) co_return make_error(ETIMEDOUT, "no manager answers");
  std::set<Incarnation> nodes;
  for (const Result<Reply>& reply : replies)
    nodes.insert(reply->incarnations().begin(), reply->incarnations().end());
  for (const Result<Reply>& reply : replies) nodes.erase(reply->manager_incarnation());
  co_return nodes;
}

}  // namespace gyrefs::cluster
