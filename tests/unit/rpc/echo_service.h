#pragma once

#include <string>
#include <vector>

#include "proto/rpc.pb.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"

namespace gyrefs::rpc {

// Any message type can name a method, so the tests reuse the handshake messages.
using EchoRequest = proto::RpcHello;
using EchoReply = proto::RpcHelloReply;

inline EchoRequest make_echo_request(std::string text, Duration delay = {}, int error_number = 0) {
  EchoRequest request;
  request.set_cluster_name(std::move(text));
  request.set_connection_number(delay.count());
  request.set_lane(error_number);
  return request;
}

inline Task<Result<std::string>> call_echo(RpcClient& client, Peer peer, EchoRequest request,
                                           CallOptions options = {}) {
  CO_ASSIGN_OR_RETURN(const EchoReply reply,
                      co_await client.call<EchoReply>(std::move(peer), request, std::move(options)));
  co_return reply.refusal_reason();
}

// Returns the text and the payload of each request, or its error, after its delay.
class EchoService {
 public:
  struct History {
    std::vector<std::string> started;
    std::vector<std::string> finished;
    Incarnation last_caller = kNoIncarnation;
  };

  EchoService(const Environment& environment, RpcServer& server, History* history = nullptr)
      : runtime_(environment.runtime), history_(history), service_(environment, server) {
    service_.add_method(this, &EchoService::handle_echo);
  }

 private:
  Task<Result<EchoReply>> handle_echo(const EchoRequest& request, CallContext& context) {
    if (history_ != nullptr) {
      history_->started.push_back(request.cluster_name());
      history_->last_caller = context.caller;
    }
    if (request.connection_number() > 0) co_await runtime_.sleep_for(Duration(request.connection_number()));
    if (history_ != nullptr) history_->finished.push_back(request.cluster_name());
    if (request.lane() != 0) co_return make_error(static_cast<int>(request.lane()), request.cluster_name());
    EchoReply reply;
    reply.set_refusal_reason(request.cluster_name());
    context.reply_payload = {context.payload};
    co_return reply;
  }

  Runtime& runtime_;
  History* history_;
  RpcService service_;
};

}  // namespace gyrefs::rpc
