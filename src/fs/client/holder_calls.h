#pragma once

#include <map>
#include <set>

#include "base/check.h"
#include "fs/client/relay_call.h"

namespace gyrefs::fs {

enum class HolderCall : uint8_t {
  // A dead node may have dirty writes, so the call lasts until they are replayed.
  kToWriter,
  // The call lasts until the node is expelled, and has it expelled if it answers only its keepalives.
  kToWatcher,
};

// Returns how many of the `node_count` recipients of a request share a relay, or 1 if they need none.
size_t get_relay_group_size(const Config& config, size_t node_count);

// Sends one request to many nodes, which usually hold a token of its inode. See docs/internals/tokens.md.
//
// A request for many nodes passes through the fastest node of each group. A relay keeps no state and never
// retries: the sender itself calls each node whose reply is missing. So a node can get a request twice.
class HolderCalls {
 public:
  HolderCalls(const NodeContext& context, rpc::RpcServer& server);

  // Precedes the use of Request. The metric `counter_name` counts the messages that this node sends for its
  // own calls, and the same name with the prefix "relayed_" those that it sends as a relay.
  template <typename Request, typename Reply>
  void add_method(std::string counter_name) {
    methods_[rpc::get_method_id<Request>()] = {std::move(counter_name), &send_serialized<Request, Reply>};
  }

  // Returns the replies once each of `nodes` has answered or is dead: a silent node is never skipped.
  template <typename Reply, typename Request>
  Task<std::vector<Reply>> call_nodes(std::set<Incarnation> nodes, Request request,
                                      HolderCall kind = HolderCall::kToWatcher) {
    std::vector<Reply> replies;
    if (nodes.empty()) co_return replies;
    Broadcast broadcast{
        rpc::get_method_id<Request>(), request.SerializeAsString(), request.inode(), kind, {}};
    co_await run_broadcast(nodes, broadcast);
    for (const std::string& reply : broadcast.replies)
      GYREFS_CHECK(replies.emplace_back().ParseFromString(reply));
    co_return replies;
  }
  // Returns the other nodes that hold the token `key`.
  Task<std::set<Incarnation>> list_other_holders(token::TokenKey key);
  // Returns the duration of the last answered call of `node`, without that of its relay.
  Duration get_last_latency(Incarnation node) const { return get_latency(node).last; }

 private:
  struct Method {
    std::string counter_name;
    // Takes and returns serialized messages. A call that `is_optional` reports no unreachable peer.
    Task<Result<std::string>> (*send)(const NodeContext&, Incarnation, const std::string& request,
                                      Duration timeout, bool is_optional) = nullptr;
  };
  struct Latency {
    Duration last{};
    // An exponential moving average.
    Duration mean{};
  };
  struct Broadcast {
    uint64_t method_id = 0;
    std::string request;
    InodeId inode = 0;
    HolderCall kind{};
    std::vector<std::string> replies;
  };

  template <typename Request, typename Reply>
  static Task<Result<std::string>> send_serialized(const NodeContext& context, Incarnation node,
                                                   const std::string& bytes, Duration timeout,
                                                   bool is_optional) {
    Request request;
    if (!request.ParseFromString(bytes)) co_return make_error(EBADMSG, "malformed " + request.GetTypeName());
    Task<Result<Reply>> call =
        is_optional ? call_optional_member<Reply>(context, node, request, timeout)
                    : context.membership.call_member<Reply>(node, request, {.timeout = timeout});
    CO_ASSIGN_OR_RETURN(const Reply reply, co_await call);
    co_return reply.SerializeAsString();
  }

  Task<> run_broadcast(const std::set<Incarnation>& nodes, Broadcast& broadcast);
  Task<> call_group(std::vector<Incarnation> nodes, Broadcast& broadcast);
  Task<> call_node(Incarnation node, Broadcast& broadcast);
  Task<Result<proto::RelayReply>> relay_request(const proto::RelayRequest& request, rpc::CallContext&);
  Task<> forward_request(Incarnation node, const Method& method, const std::string& request,
                         proto::RelayReply& relayed);
  // Returns the node of `group` with the lowest latency. That is not this node, if there is another.
  Incarnation choose_relay(const std::vector<Incarnation>& group);
  Latency get_latency(Incarnation node) const;
  void record_latency(Incarnation node, Duration latency);

  NodeContext context_;
  // By method id.
  std::map<uint64_t, Method> methods_;
  std::map<Incarnation, Latency> latencies_;
  rpc::RpcService service_;
};

}  // namespace gyrefs::fs
