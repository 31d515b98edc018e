#pragma once

#include "runtime/environment.h"
#include "runtime/network.h"

namespace gyrefs {

struct Peer {
  Address address;
  // The server refuses the call unless it runs this incarnation. kNoIncarnation matches any server.
  Incarnation incarnation = kNoIncarnation;
};

struct CallOptions {
  Lane lane = Lane::kControl;
  Duration timeout = Duration::max();
  BufferList payload;
  // Receives the payload of the reply.
  Buffer* reply_payload = nullptr;
};

// Calls other processes. A method is identified by the Protocol Buffers type of its request.
//
// Calls to one peer on one lane start their handlers in call order. A call is sent once and never retried.
// It fails with ECONNRESET, in doubt, if the connection is refused or breaks, if the peer's event loop has
// been silent for kPeerTimeout (keepalives run while calls are outstanding), or if the peer does not
// serve the method or the incarnation; and with ETIMEDOUT after CallOptions::timeout. Otherwise it waits
// for the handler, however long that takes, and returns its reply or its error with the errno value.
// Connections open on demand and close when idle. A call to the process's own server is allowed.
class RpcClient {
 public:
  static constexpr Duration kPeerTimeout = 4s;

  // Every request carries `incarnation`.
  RpcClient(const Environment& environment, Incarnation incarnation);
  ~RpcClient();

  Incarnation get_incarnation() const;

  template <typename Reply, typename Request>
  Task<Result<Reply>> call(Peer peer, const Request& request, CallOptions options = {});

  // Succeeds once no request that this client sent earlier to `address` on `lane`, on any connection, is
  // running or can still start.
  Task<Status> drain(Address address, Lane lane);
};

}  // namespace gyrefs
