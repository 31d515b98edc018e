#include "fs/client/holder_calls.h"

#include <algorithm>
#include <cmath>

#include "runtime/combinators.h"

namespace gyrefs::fs {
namespace {

constexpr size_t kMaxDirectCallCount = 32;
constexpr int kLatencySampleCount = 16;

}  // namespace

size_t get_relay_group_size(const Config& config, size_t node_count) {
  if (node_count <= std::min<size_t>(kMaxDirectCallCount, config.append_group_size)) return 1;
  // The sender and each relay then make the same number of calls.
  return std::min<size_t>(config.append_group_size, static_cast<size_t>(std::ceil(std::sqrt(node_count))));
}

HolderCalls::HolderCalls(const NodeContext& context, rpc::RpcServer& server)
    : context_(context), service_(context, server) {
  service_.add_method(this, &HolderCalls::relay_request);
}

Task<std::set<Incarnation>> HolderCalls::list_other_holders(token::TokenKey key) {
  std::set<Incarnation> holders = co_await context_.tokens.list_holders(key, token::TokenMode::kRead);
  holders.erase(context_.membership.get_incarnation());
  co_return holders;
}

Task<> HolderCalls::run_broadcast(const std::set<Incarnation>& nodes, Broadcast& broadcast) {
  if (latencies_.size() > context_.membership.get_view().members.size())
    std::erase_if(latencies_, [&](const auto& entry) { return !context_.is_active(entry.first); });
  const size_t group_size = get_relay_group_size(context_.config, nodes.size());
  std::vector<Task<>> calls;
  std::vector<Incarnation> group;
  for (const Incarnation node : nodes) {
    if (group_size == 1) {
      calls.push_back(call_node(node, broadcast));
      continue;
    }
    group.push_back(node);
    if (group.size() == group_size || node == *nodes.rbegin())
      calls.push_back(call_group(std::exchange(group, {}), broadcast));
  }
  co_await run_all(context_.runtime, std::move(calls));
}

Task<> HolderCalls::call_group(std::vector<Incarnation> nodes, Broadcast& broadcast) {
  proto::RelayRequest request;
  request.set_method_id(broadcast.method_id);
  request.set_request(broadcast.request);
  request.mutable_nodes()->Add(nodes.begin(), nodes.end());
  context_.count_event(methods_.at(broadcast.method_id).counter_name);
  const Incarnation relay = choose_relay(nodes);
  const TimePoint start_time = context_.runtime.get_time();
  auto relayed = co_await call_optional_member<proto::RelayReply>(context_, relay, request);
  if (!relayed.ok()) {
    record_latency(relay, kRelayTimeout);
  } else {
    Duration max_latency{};
    for (proto::RelayReply::Entry& entry : *relayed->mutable_entries()) {
      const Duration latency = entry.call_microseconds() * 1us;
      max_latency = std::max(max_latency, latency);
      if (entry.node() != relay) record_latency(entry.node(), latency);
      if (context_.is_active(entry.node()) && std::erase(nodes, entry.node()) > 0)
        broadcast.replies.push_back(std::move(*entry.mutable_reply()));
    }
    // After a missing reply, the relay's own share of the time is unknown.
    if (nodes.empty()) record_latency(relay, context_.runtime.get_time() - start_time - max_latency);
  }
  std::vector<Task<>> calls;
  for (const Incarnation node : nodes) {
    context_.count_event("probe_holder_call_not_relayed");
    calls.push_back(call_node(node, broadcast));
  }
  co_await run_all(context_.runtime, std::move(calls));
}

Task<> HolderCalls::call_node(Incarnation node, Broadcast& broadcast) {
  const Method& method = methods_.at(broadcast.method_id);
  context_.count_event(method.counter_name);
  const auto remote_wait = context_.tokens.begin_remote_wait();
  remote_wait->peer = node;
  remote_wait->inode = broadcast.inode;
  const bool is_watcher = broadcast.kind == HolderCall::kToWatcher;
  const Duration timeout = is_watcher ? LeaseTiming(context_.config).watcher_timeout : Duration::max();
  const TimePoint start_time = context_.runtime.get_time();
  while (context_.is_active(node)) {
    Result<std::string> reply = co_await method.send(context_, node, broadcast.request, timeout, false);
    if (reply.ok()) {
      record_latency(node, context_.runtime.get_time() - start_time);
      co_return broadcast.replies.push_back(*std::move(reply));
    }
    if (!GYREFS_GUARD(silent_holder)) co_return;
    // The leader expels a node that reports itself, even if it only waits for its kernel.
    if (has_error(reply, ETIMEDOUT) && node != context_.membership.get_incarnation())
      context_.membership.report_stalled(node);
  }
  while (!is_watcher && !context_.is_recovered(node)) {
    context_.count_event("probe_size_waits_for_recovery");
    co_await context_.membership.get_view_condition().wait();
  }
}

Task<Result<proto::RelayReply>> HolderCalls::relay_request(const proto::RelayRequest& request,
                                                           rpc::CallContext&) {
  const auto method = methods_.find(request.method_id());
  if (method == methods_.end()) co_return make_error(EINVAL, "the method_id of a RelayRequest is unknown");
  proto::RelayReply relayed;
  std::vector<Task<>> calls;
  for (const Incarnation node : request.nodes())
    calls.push_back(forward_request(node, method->second, request.request(), relayed));
  co_await run_all(context_.runtime, std::move(calls));
  co_return relayed;
}

Task<> HolderCalls::forward_request(Incarnation node, const Method& method, const std::string& request,
                                    proto::RelayReply& relayed) {
  context_.count_event("relayed_" + method.counter_name);
  const TimePoint start_time = context_.runtime.get_time();
  Result<std::string> reply = co_await method.send(context_, node, request, kRelayTimeout / 2, true);
  if (!reply.ok()) co_return;
  proto::RelayReply::Entry& entry = *relayed.add_entries();
  entry.set_node(node);
  entry.set_reply(*std::move(reply));
  entry.set_call_microseconds(static_cast<uint32_t>((context_.runtime.get_time() - start_time) / 1us));
}

Incarnation HolderCalls::choose_relay(const std::vector<Incarnation>& group) {
  return std::ranges::min(group, {}, [&](Incarnation node) {
    return node == context_.membership.get_incarnation() ? Duration::max() : get_latency(node).mean;
  });
}

HolderCalls::Latency HolderCalls::get_latency(Incarnation node) const {
  const auto entry = latencies_.find(node);
  return entry == latencies_.end() ? Latency() : entry->second;
}

// One long pause of a node counts no more than a timeout of its relay.
void HolderCalls::record_latency(Incarnation node, Duration latency) {
  auto& [last, mean] = latencies_[node];
  last = latency;
  mean += (std::min(latency, kRelayTimeout) - mean) / kLatencySampleCount;
}

}  // namespace gyrefs::fs
