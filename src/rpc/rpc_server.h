#pragma once

#include <functional>
#include <map>

#include "rpc/connection_log.h"
#include "rpc/wire_format.h"
#include "runtime/environment.h"
#include "runtime/handshake_limiter.h"
#include "runtime/network.h"

namespace gyrefs::proto {
class RpcHello;
}  // namespace gyrefs::proto

namespace gyrefs::rpc {

class RpcService;
struct AuthenticatedClient;
struct ServerSession;

struct CallContext {
  Incarnation caller = kNoIncarnation;
  // See RpcClient::set_history.
  const TermHistory* caller_history = nullptr;
  Buffer payload;
  BufferList reply_payload;
  PayloadCheck reply_payload_check{};
};

// The listening socket of a process. It outlives its services.
class RpcServer {
 public:
  // Fails with a message that names the address, for example if the port is in use.
  static Result<std::unique_ptr<RpcServer>> create(const Environment& environment, const Address& address);
  ~RpcServer();

  // Includes the selected port.
  const Address& get_address() const { return address_; }

  Incarnation get_incarnation() const { return incarnation_; }
  // Sets the incarnation that Peer::incarnation is compared with, and the predicate for its callers: a
  // request that names the incarnation fails with kUnreachable if is_fenced(caller) when it arrives.
  void set_incarnation(Incarnation incarnation, std::function<bool(Incarnation)> is_fenced);
  // A request closes its connection instead of being served if the caller's history has diverged from the
  // current value of `history`. Null accepts every caller.
  void set_history(const TermHistory* history) { history_ = history; }
  bool accepts_history(const TermHistory& history) const {
    return history_ == nullptr || !history_->has_diverged_from(history);
  }

 private:
  friend class RpcService;
  // Takes the header of the request frame, and returns that of the reply frame.
  using Handler = std::function<Task<Result<std::string>>(std::string, CallContext&)>;
  struct Method {
    RpcService* service;
    Handler handler;
  };
  // The client id and the lane.
  using SessionKey = std::pair<uint64_t, uint32_t>;

  RpcServer(const Environment& environment, Address address);

  Task<> accept_connections(std::unique_ptr<Listener> listener);
  // Serves `connection`, and logs the error that ends it.
  Task<> run_connection(std::unique_ptr<Connection> connection);
  Task<> serve_connection(Connection* connection);
  // Sends and logs a refusal.
  Task<Result<AuthenticatedClient>> run_handshake(Connection& connection);
  // Returns the session that `connection` now belongs to.
  Result<std::shared_ptr<ServerSession>> attach_session(const proto::RpcHello& hello, Connection& connection);
  // Returns false after a protocol violation, or a request of another history.
  bool dispatch_frame(const std::shared_ptr<ServerSession>& session, Frame frame);
  Result<const Method*> find_method(const ServerSession& session, const FramePrefix& prefix) const;

  Environment environment_;
  Address address_;
  Incarnation incarnation_ = kNoIncarnation;
  std::function<bool(Incarnation)> is_fenced_;
  const TermHistory* history_ = nullptr;
  std::map<uint64_t, Method> methods_;
  // A session exists while it has a connection or a running call.
  std::map<SessionKey, std::weak_ptr<ServerSession>> sessions_;
  HandshakeLimiter handshake_limiter_;
  ConnectionLog connection_log_{environment_};
  TaskGroup tasks_;
};

// A set of methods. Destruction, or cancellation of environment.tasks, withdraws them and cancels the running
// handlers, whose calls fail with kUnreachable. A broken connection does not cancel a handler.
class RpcService {
 public:
  RpcService(const Environment& environment, RpcServer& server);
  ~RpcService();

  // Serves requests of type Request with (object->*handler)(request, context). Both arguments stay valid
  // until the handler finishes.
  template <typename Object, typename Request, typename Reply>
  void add_method(Object* object, Task<Result<Reply>> (Object::*handler)(const Request&, CallContext&)) {
    add_handler(get_method_id<Request>(), [object, handler](std::string header, CallContext& context) {
      return invoke_handler(object, handler, std::move(header), context);
    });
  }

 private:
  friend class RpcServer;

  template <typename Object, typename Request, typename Reply>
  static Task<Result<std::string>> invoke_handler(Object* object,
                                                  Task<Result<Reply>> (Object::*handler)(const Request&,
                                                                                         CallContext&),
                                                  std::string header, CallContext& context) {
    // An arena spares a large request an allocation for each submessage, and costs a small one more than
    // that.
    constexpr size_t kMinArenaHeaderSize = 512;
    std::optional<google::protobuf::Arena> arena;
    Request small_request;
    Request& request = header.size() < kMinArenaHeaderSize
                           ? small_request
                           : *google::protobuf::Arena::CreateMessage<Request>(&arena.emplace());
    if (!parse_message(std::exchange(header, {}), request)) {
      co_return make_error(EBADMSG, "malformed " + request.GetTypeName());
    }
    CO_ASSIGN_OR_RETURN(const Reply reply, co_await (object->*handler)(request, context));
    co_return encode_message({.type = FrameType::kReply}, reply);
  }

  void add_handler(uint64_t method_id, RpcServer::Handler handler);

  RpcServer& server_;
  TaskGroup tasks_;
};

}  // namespace gyrefs::rpc
