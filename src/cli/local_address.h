#pragma once

#include "base/config.h"
#include "base/result.h"
#include "rpc/rpc_server.h"

namespace gyrefs::cli {

// Returns the local IP address of the route to the first manager that has one. Sends no packet.
Result<std::string> find_local_host(const Config& config);

// Returns the result of find_local_host once no interface has the address `host`, and another one has a
// route.
Task<std::string> wait_for_address_change(Environment environment, std::string host);

// Resolves the hosts of all servers in parallel, and logs those that fail. A name server that does not answer
// delays a lookup by more than the timeout of a connection, which later connections then avoid.
void resolve_server_hosts(const Environment& environment);

// Like RpcServer::create, but fails with EADDRNOTAVAIL if the host of `address` is a name for a loopback
// address, and some server is on another machine.
Result<std::unique_ptr<rpc::RpcServer>> create_server(const Environment& environment, const Address& address);

// Returns `count` unused TCP addresses on one random host in 127.0.0.0/8, so that no other local cluster
// takes the address of a stopped process. The ports are outside the ephemeral range, so that no socket with
// an automatically selected port does.
Result<std::vector<Address>> select_loopback_addresses(size_t count);

}  // namespace gyrefs::cli
