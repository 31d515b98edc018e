#include "cluster/peer_monitor.h"

#include <fmt/format.h>

#include "runtime/combinators.h"

namespace gyrefs::cluster {
namespace {

// Exceeds a jumbo frame.
constexpr size_t kProbePaddingSize = 16 * kKiB;

}  // namespace

Task<Result<proto::ProbeMemberReply>> probe_member(rpc::RpcClient& rpc, const ClusterView& view,
                                                   Incarnation incarnation, std::vector<Incarnation> peers,
                                                   Duration timeout) {
  const Member* member = view.find_active_member(incarnation);
  if (member == nullptr)
    co_return make_error(ClusterError::kUnreachable,
                         fmt::format("incarnation {} is not active", incarnation));
  proto::ProbeMemberRequest request;
  request.set_incarnation(incarnation);
  request.mutable_peers()->Add(peers.begin(), peers.end());
  if (peers.empty()) request.mutable_padding()->resize(kProbePaddingSize);
  co_return co_await rpc.call<proto::ProbeMemberReply>(rpc::Peer{member->address}, request,
                                                       {.timeout = timeout});
}

PeerMonitor::PeerMonitor(const Environment& environment, rpc::RpcServer& server, rpc::RpcClient& rpc,
                         const ClusterView& view, Incarnation incarnation)
    : runtime_(environment.runtime),
      rpc_(rpc),
      view_(view),
      incarnation_(incarnation),
      timing_(environment.config),
      service_(environment, server),
      tasks_(environment.tasks) {
  service_.add_method(this, &PeerMonitor::handle_probe);
  service_.add_method(this, &PeerMonitor::handle_address_probe);
}

void PeerMonitor::report_unreachable(Incarnation peer) {
  const Member* member = view_.find_active_member(peer);
  if (peer == incarnation_ || member == nullptr) return;
  if (!suspects_.contains(peer)) {
    if (suspects_.size() >= kMaxPeerCount) return;
    // A keepalive timeout is as much evidence as the probes that would have failed during it.
    const bool is_silent = rpc_.has_keepalive_timeout(member->address);
    tasks_.spawn(monitor_peer(peer, is_silent ? timing_.peer_timeout / timing_.probe_timeout : 0));
  }
  suspects_[peer].last_report_time = runtime_.get_time();
}

std::vector<Incarnation> PeerMonitor::get_unreachable_peers() const {
  std::vector<Incarnation> peers;
  for (const auto& [peer, suspect] : suspects_) {
    if (suspect.is_confirmed) peers.push_back(peer);
  }
  return peers;
}

Task<Result<proto::ProbeMemberReply>> PeerMonitor::handle_probe(const proto::ProbeMemberRequest& request,
                                                                rpc::CallContext&) {
  if (request.incarnation() != incarnation_) {
    co_return make_error(ClusterError::kUnreachable,
                         fmt::format("incarnation {} does not run here", request.incarnation()));
  }
  if (static_cast<size_t>(request.peers_size()) > kMaxPeerCount) {
    co_return make_error(EINVAL, fmt::format("a probe has more than {} peers", kMaxPeerCount));
  }
  std::vector<Task<bool>> probes;
  for (const Incarnation peer : request.peers()) probes.push_back(is_reachable(peer));
  const std::vector<bool> results = co_await collect_all(runtime_, std::move(probes));
  proto::ProbeMemberReply reply;
  reply.set_padding(request.padding());
  for (int index = 0; index < request.peers_size(); ++index) {
    if (results[index]) reply.add_reachable_peers(request.peers(index));
  }
  co_return reply;
}

Task<Result<proto::ProbeAddressReply>> PeerMonitor::handle_address_probe(
    const proto::ProbeAddressRequest& request, rpc::CallContext&) {
  // The RpcServer answers a drain without any service.
  const std::optional<Status> status = co_await run_with_timeout(
      runtime_, timing_.probe_timeout,
      rpc_.drain({request.host(), static_cast<uint16_t>(request.port())}, Lane::kControl));
  proto::ProbeAddressReply reply;
  reply.set_is_reachable(status && status->ok());
  co_return reply;
}

Task<bool> PeerMonitor::is_reachable(Incarnation peer) {
  co_return (co_await probe_member(rpc_, view_, peer, {}, timing_.probe_timeout)).ok();
}

Task<> PeerMonitor::monitor_peer(Incarnation peer, int64_t initial_failure_count) {
  // Failures are counted, and not timed, so that a pause of this process confirms nothing.
  const Duration report_timeout = timing_.base_period + timing_.peer_timeout;
  Suspect& suspect = suspects_.at(peer);
  for (int64_t failure_count = initial_failure_count + 1;; ++failure_count) {
    const TimePoint start_time = runtime_.get_time();
    const bool is_resolved = start_time > suspect.last_report_time + report_timeout ||
                             view_.find_active_member(peer) == nullptr || co_await is_reachable(peer);
    suspect.is_confirmed = !is_resolved && failure_count >= kMaxProbeFailureCount;
    co_await runtime_.sleep_until(start_time + timing_.probe_timeout);
    if (is_resolved) break;
  }
  suspects_.erase(peer);
}

}  // namespace gyrefs::cluster
