#pragma once

#include "rpc/rpc_server.h"

namespace gyrefs::manager {

// Runs a manager process until `stop` is set: the ClusterManager, a token server, and a node without a mount,
// which runs recovery and the SpaceManager while it is the leader.
Task<> run_manager(Environment environment, rpc::RpcServer& server, std::string name, Event& stop);

}  // namespace gyrefs::manager
