#pragma once

#include "base/config.h"
#include "base/result.h"

namespace gyrefs::cli {

// Returns the local IP address of the route to the first manager that has one. Sends no packet.
Result<std::string> find_local_host(const Config& config);

// Returns `count` unused TCP addresses on one random host in 127.0.0.0/8, so that no other local cluster
// takes the address of a stopped process. The ports are outside the ephemeral range, so that no socket with
// an automatically selected port does.
Result<std::vector<Address>> select_loopback_addresses(size_t count);

}  // namespace gyrefs::cli
