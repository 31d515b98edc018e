#pragma once

#include <map>

#include "runtime/linux/event_loop.h"
#include "runtime/network.h"
#include "runtime/runtime.h"

namespace gyrefs::inline runtime {

// A connection starts with a preamble from the client that names its lane. A connection to the address of one
// of this object's own listeners bypasses the kernel.
class TcpNetwork final : public Network {
 public:
  TcpNetwork(Runtime& runtime, EventLoop& loop) : runtime_(runtime), loop_(loop) {}

  Result<std::unique_ptr<Listener>> listen(const Address& address) override;
  Task<Result<std::unique_ptr<Connection>>> connect(Address address, Lane lane) override;

 private:
  class TcpListener;

  Runtime& runtime_;
  EventLoop& loop_;
  std::map<Address, TcpListener*> listeners_;
};

}  // namespace gyrefs::inline runtime
