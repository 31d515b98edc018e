#pragma once

#include <utility>

#include "runtime/network.h"

namespace gyrefs::inline runtime {

// Returns the two ends of a connection within one event loop. It makes no system call, and shares a payload
// that is one suitably aligned buffer.
std::pair<std::unique_ptr<Connection>, std::unique_ptr<Connection>> create_local_connection_pair();

}  // namespace gyrefs::inline runtime
