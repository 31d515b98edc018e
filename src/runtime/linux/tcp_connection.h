#pragma once

#include "runtime/linux/event_loop.h"
#include "runtime/network.h"

namespace gyrefs::inline runtime {

// Takes ownership of `socket`, which is a connected, non-blocking TCP socket with TCP_NODELAY.
std::unique_ptr<Connection> create_tcp_connection(EventLoop& loop, int socket, Lane lane,
                                                  std::string peer_host);

}  // namespace gyrefs::inline runtime
