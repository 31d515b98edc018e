#include "rpc/rpc_server.h"

#include <absl/cleanup/cleanup.h>

#include "base/check.h"
#include "base/config_keys.h"
#include "rpc/handshake.h"
#include "rpc/history_codec.h"
#include "rpc/server_session.h"

namespace gyrefs::rpc {
namespace {

constexpr size_t kMaxSessionCalls = 65536;
// The server stops reading from a session whose unfinished requests are larger than this.
constexpr size_t kMaxSessionRequestSize = 256 * kMiB;

}  // namespace

Result<std::unique_ptr<RpcServer>> RpcServer::create(const Environment& environment, const Address& address) {
  ASSIGN_OR_RETURN(auto listener, environment.runtime.get_network().listen(address));
  std::unique_ptr<RpcServer> server(new RpcServer(environment, {address.host, listener->get_port()}));
  server->tasks_.spawn(server->accept_connections(std::move(listener)));
  return server;
}

RpcServer::RpcServer(const Environment& environment, Address address)
    : environment_(environment),
      address_(std::move(address)),
      handshake_limiter_(environment.runtime),
      tasks_(environment.tasks) {}

RpcServer::~RpcServer() = default;

void RpcServer::set_incarnation(Incarnation incarnation, std::function<bool(Incarnation)> is_fenced) {
  incarnation_ = incarnation;
  is_fenced_ = std::move(is_fenced);
}

Task<> RpcServer::accept_connections(std::unique_ptr<Listener> listener) {
  while (true) tasks_.spawn(run_connection(co_await listener->accept()));
}

Task<> RpcServer::run_connection(std::unique_ptr<Connection> connection) {
  co_await serve_connection(connection.get());
  connection_log_.add_receive_error(connection->get_peer_host(), *connection);
}

Task<> RpcServer::serve_connection(Connection* connection) {
  const auto client =
      co_await handshake_limiter_.run(connection->get_peer_host(), run_handshake(*connection));
  if (!client || !client->ok()) co_return;
  const auto accepted = attach_session((*client)->hello, *connection);
  if (!accepted.ok()) co_return send_refusal(*connection, accepted.status());
  if ((*client)->hello.has_priority()) connection->raise_priority();
  send_acceptance(*connection, **client);

  ServerSession& session = **accepted;
  const absl::Cleanup detach_connection = [&] {
    if (session.connection == connection) session.connection = nullptr;
  };
  while (std::optional<Frame> frame = co_await connection->receive()) {
    if (session.connection != connection && GYREFS_GUARD(superseded_connection)) {
      environment_.count_event("probe_rpc_superseded_frame");
      break;
    }
    if (!dispatch_frame(*accepted, *std::move(frame))) break;
    while (session.request_size > kMaxSessionRequestSize) co_await session.call_finished.wait();
  }
}

Task<Result<AuthenticatedClient>> RpcServer::run_handshake(Connection& connection) {
  auto client = co_await authenticate_client(environment_, connection, address_);
  if (has_error(client, EACCES)) {
    connection_log_.add_refusal(fmt::format("Refused a connection from {}: {}", connection.get_peer_host(),
                                            std::string(client.status().message())));
    send_refusal(connection, client.status());
    // The client closes the connection when it has read the refusal.
    co_await connection.receive();
  }
  co_return client;
}

Result<std::shared_ptr<ServerSession>> RpcServer::attach_session(const proto::RpcHello& hello,
                                                                 Connection& connection) {
  const auto entry = sessions_.try_emplace({hello.client_id(), hello.lane()}).first;
  std::shared_ptr<ServerSession> session = entry->second.lock();
  if (session == nullptr) {
    session.reset(new ServerSession{.caller = hello.incarnation()}, [this, entry](ServerSession* ended) {
      delete ended;
      sessions_.erase(entry);
    });
    entry->second = session;
  } else if (hello.connection_number() <= session->connection_number) {
    environment_.count_event("probe_rpc_superseded_hello");
    return make_error(EPROTO, "a newer connection has superseded this one");
  }
  session->has_equal_settings = hello.settings_digest() == compute_settings_digest(environment_.config);
  if (!session->has_equal_settings) {
    connection_log_.add_refusal(
        fmt::format("Refusing the requests of a process on {}: it has other cluster settings",
                    connection.get_peer_host()));
  }
  session->history = decode_history(hello.history());
  session->connection = &connection;
  session->connection_number = hello.connection_number();
  return session;
}

bool RpcServer::dispatch_frame(const std::shared_ptr<ServerSession>& session, Frame frame) {
  const auto prefix = decode_prefix(frame.header);
  if (!prefix || session->connection == nullptr) return false;
  if (prefix->type == FrameType::kPing) {
    session->connection->send({encode_header({.type = FrameType::kPong, .call_id = prefix->call_id})});
    return true;
  }
  if (prefix->type != FrameType::kRequest && prefix->type != FrameType::kDrain) return false;
  if (!accepts_history(session->history) && GYREFS_GUARD(caller_history)) {
    environment_.count_event("probe_rpc_diverged_caller");
    connection_log_.add_refusal(
        fmt::format("Refusing the requests of a process on {}: it has run on other disks than this process",
                    session->connection->get_peer_host()));
    return false;
  }

  auto call = std::make_unique<ServerCall>(session, prefix->call_id, frame);
  if (session->call_count > kMaxSessionCalls) {
    call->send_error(make_error(ClusterError::kUnreachable, "the client has too many calls in progress"));
  } else if (prefix->type == FrameType::kDrain) {
    tasks_.spawn(ServerCall::run_drain(std::move(call)));
  } else if (const auto method = find_method(*session, *prefix); method.ok()) {
    auto handler = (*method)->handler(std::move(frame.header), call->get_context());
    (*method)->service->tasks_.spawn(ServerCall::run_handler(std::move(call), std::move(handler)));
  } else {
    call->send_error(method.status());
  }
  return true;
}

Result<const RpcServer::Method*> RpcServer::find_method(const ServerSession& session,
                                                        const FramePrefix& prefix) const {
  if (GYREFS_GUARD(settings_digest) && !session.has_equal_settings &&
      prefix.method_id != get_method_id<proto::FetchSettingsRequest>()) {
    return make_error(ClusterError::kUnreachable, "the peer has other cluster settings");
  }
  const auto method = methods_.find(prefix.method_id);
  // A cancelled incarnation may have destroyed what is_fenced_ refers to.
  if (method == methods_.end() || method->second.service->tasks_.is_cancelled()) {
    return make_error(ClusterError::kUnreachable, "the peer does not serve the method");
  }
  if (prefix.incarnation == kNoIncarnation) return &method->second;
  if (prefix.incarnation != incarnation_) {
    return make_error(ClusterError::kUnreachable,
                      fmt::format("the peer does not run incarnation {}", prefix.incarnation));
  }
  if (is_fenced_ && is_fenced_(session.caller)) {
    environment_.count_event("probe_rpc_fenced_caller");
    return make_error(ClusterError::kUnreachable, fmt::format("incarnation {} is fenced", session.caller));
  }
  return &method->second;
}

RpcService::RpcService(const Environment& environment, RpcServer& server)
    : server_(server), tasks_(environment.tasks) {}

RpcService::~RpcService() {
  std::erase_if(server_.methods_, [this](const auto& entry) { return entry.second.service == this; });
}

void RpcService::add_handler(uint64_t method_id, RpcServer::Handler handler) {
  RpcServer::Method& method = server_.methods_[method_id];
  GYREFS_CHECK(method.service == nullptr || method.service->tasks_.is_cancelled());
  method = {this, std::move(handler)};
}

}  // namespace gyrefs::rpc
