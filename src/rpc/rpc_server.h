#pragma once

#include <functional>

#include "runtime/environment.h"
#include "runtime/network.h"

namespace gyrefs {

struct CallContext {
  Incarnation caller = kNoIncarnation;
  Buffer payload;
  BufferList reply_payload;
};

// The listening socket of a process. It outlives its services.
class RpcServer {
 public:
  // Fails with a message that names the address, for example if the port is in use.
  static Result<std::unique_ptr<RpcServer>> create(const Environment& environment, const Address& address);
  ~RpcServer();

  // Includes the selected port.
  const Address& get_address() const;

  // Sets the incarnation that Peer::incarnation is compared with, and the predicate for its callers: a
  // request that names the incarnation fails with ECONNRESET if is_fenced(caller) when it arrives.
  void set_incarnation(Incarnation incarnation, std::function<bool(Incarnation)> is_fenced);
};

// A set of methods. Destruction, or cancellation of environment.tasks, withdraws them and cancels the running
// handlers, whose calls fail with ECONNRESET. A broken connection does not cancel a handler.
class RpcService {
 public:
  RpcService(const Environment& environment, RpcServer& server);
  ~RpcService();

  // Serves requests of type Request with (object->*handler)(request, context). Both arguments stay valid
  // until the handler finishes.
  template <typename Object, typename Request, typename Reply>
  void add_method(Object* object, Task<Result<Reply>> (Object::*handler)(const Request&, CallContext&));
};

}  // namespace gyrefs
