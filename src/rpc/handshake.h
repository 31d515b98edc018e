#pragma once

#include "proto/rpc.pb.h"
#include "runtime/environment.h"
#include "runtime/network.h"

// The mutual proof of the cluster key that starts every connection (docs/security.md). A refusal by either
// side is EACCES with a printable reason, and a broken connection is kUnreachable.
namespace gyrefs::rpc {

// The frame size limit of a connection until its peer is authenticated.
constexpr size_t kMaxHandshakeFrameSize = 4 * kKiB;

// Runs the client's side. `hello` needs only the fields that identify the session and the connection.
Task<Status> authenticate_to_server(Environment environment, Connection& connection, Address server_address,
                                    proto::RpcHello hello);

struct AuthenticatedClient {
  proto::RpcHello hello;
  std::string server_proof;
};

// Runs the server's side, except for its last frame, which one of the next two functions sends.
Task<Result<AuthenticatedClient>> authenticate_client(Environment environment, Connection& connection,
                                                      Address server_address);
void send_acceptance(Connection& connection, const AuthenticatedClient& client);
void send_refusal(Connection& connection, const Status& reason);

}  // namespace gyrefs::rpc
