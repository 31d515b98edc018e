#pragma once

#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"

// Each request to a block server names its disk in place of an incarnation. So a caller with an outdated
// address cannot reach another disk that is served there now.
namespace gyrefs::block {

inline void set_served_disk(rpc::RpcServer& server, DiskId disk) {
  server.set_incarnation(disk + 1, [](Incarnation) { return false; });
}

// Uses `config` if `table` has no entries. Calls to a disk without a known address fail with kUnreachable.
inline rpc::Peer get_disk_peer(const Config& config, const DiskTable& table, DiskId disk) {
  if (disk < table.entries.size()) return {table.entries[disk].address, disk + 1};
  const bool is_configured = table.entries.empty() && disk < config.block_servers.size();
  return {is_configured ? config.block_servers[disk].address : Address(), disk + 1};
}

inline rpc::Peer get_disk_peer(const Environment& environment, DiskId disk) {
  return get_disk_peer(environment.config, environment.disk_directory.get_table(), disk);
}

}  // namespace gyrefs::block
