#pragma once

#include <map>
#include <set>

#include "base/timeouts.h"
#include "rpc/connection_log.h"
#include "rpc/wire_format.h"
#include "runtime/environment.h"
#include "runtime/network.h"

namespace gyrefs::rpc {

class ClientChannel;

struct Peer {
  Address address;
  // The server refuses the call unless it runs this incarnation. kNoIncarnation matches any server.
  Incarnation incarnation = kNoIncarnation;
};

struct CallOptions {
  Lane lane = Lane::kControl;
  Duration timeout = Duration::max();
  BufferList payload;
  PayloadCheck payload_check{};
  // Receives the payload of the reply.
  Buffer* reply_payload = nullptr;
};

// Calls other processes. A method is identified by the Protocol Buffers type of its request.
//
// Calls to one peer on one lane start their handlers in call order. A call is sent once and never retried.
// It fails with kUnreachable, in doubt, if the connection is refused, breaks or carries a corrupt frame, if
// the peer's event loop has been silent for peer_timeout (keepalives run while calls are outstanding), or if
// the peer does not serve the method or the incarnation; and with ETIMEDOUT after CallOptions::timeout.
// Otherwise it waits for the handler, however long that takes, and returns its reply or its error with the
// errno value. Connections open on demand and close when idle. A call to the process's own server is allowed.
class RpcClient {
 public:
  // Every request carries `incarnation`.
  RpcClient(const Environment& environment, Incarnation incarnation);
  ~RpcClient();

  Incarnation get_incarnation() const { return incarnation_; }

  // Applies Connection::raise_priority to both ends of each later connection. For the renewals of leases.
  void raise_priority() { has_priority_ = true; }

  // Each later connection carries the value that `history` has then. See RpcServer::set_history.
  void set_history(const TermHistory* history) { history_ = history; }

  // Serializes `request` at once, and sends it when the Task is awaited. Fails with EMSGSIZE if a message or
  // payload exceeds Frame::kMaxPartSize, and with EBADMSG if a message does not parse.
  template <typename Reply, typename Request>
  Task<Result<Reply>> call(Peer peer, const Request& request, CallOptions options = {}) {
    return parse_reply<Reply>(exchange_frames(std::move(peer.address),
                                              encode_message({.type = FrameType::kRequest,
                                                              .method_id = get_method_id<Request>(),
                                                              .incarnation = peer.incarnation},
                                                             request),
                                              std::move(options)));
  }

  // Succeeds once no request that this client sent earlier to `address` on `lane`, on any connection, is
  // running or can still start.
  Task<Status> drain(Address address, Lane lane);

  // Succeeds once the peer has received the earlier requests on the current connection of `lane`. It does not
  // wait for their handlers.
  Task<Status> ping(Address address, Lane lane, Duration timeout = Duration::max());

  // True if a connection to `address` on `lane` is open, or is being opened.
  bool has_connection(const Address& address, Lane lane) const { return channels_.contains({address, lane}); }
  // Returns the error of the last connection attempt to `address` if the server ended its handshake: EACCES
  // for a refusal, and kUnreachable if it closed the connection. A call reports both as kUnreachable.
  Status get_handshake_error(const Address& address) const;
  // True if the last connection to `address` that has opened or closed was closed for peer_timeout.
  bool has_keepalive_timeout(const Address& address) const { return silent_peers_.contains(address); }
  // Returns TimePoint::min() if no call has had a reply on the current connection to `address` on `lane`.
  TimePoint get_last_reply_time(const Address& address, Lane lane) const;

 private:
  friend class ClientChannel;
  using ChannelKey = std::pair<Address, Lane>;

  template <typename Reply>
  static Task<Result<Reply>> parse_reply(Task<Result<std::string>> exchange) {
    CO_ASSIGN_OR_RETURN(const std::string header, co_await exchange);
    Reply reply;
    if (!parse_message(header, reply)) co_return make_error(EBADMSG, "malformed " + reply.GetTypeName());
    co_return std::move(reply);
  }

  // Sends a frame with `header`, and returns the header of the reply.
  Task<Result<std::string>> exchange_frames(Address address, std::string header, CallOptions options);
  // Opens the channel if necessary.
  ClientChannel& get_channel(ChannelKey key);

  Environment environment_;
  Incarnation incarnation_;
  const TermHistory* history_ = nullptr;
  uint64_t client_id_;
  uint64_t connection_count_ = 0;
  bool has_priority_ = false;
  ConnectionLog connection_log_{environment_};
  std::map<Address, Status> handshake_errors_;
  std::set<Address> silent_peers_;
  // The channels that have not failed. Each is owned by its coroutine.
  std::map<ChannelKey, ClientChannel*> channels_;
  TaskGroup tasks_;
};

}  // namespace gyrefs::rpc
