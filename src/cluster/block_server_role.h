#pragma once

#include "block/sector_usage.h"
#include "rpc/rpc_server.h"
#include "runtime/disk.h"

namespace gyrefs::cluster {

// See BlockServer::start_unused_sector_scans. Takes the index of the block server in Config::block_servers.
using SectorUsageReader = std::function<Task<Result<block::SectorUsage>>(Environment, size_t)>;

// Runs a block server process: the BlockServer, its lease and fence table from the cluster manager, and its
// vote for the cluster manager's own lease. Returns only if the disk cannot be opened or fails, if the
// cluster refuses the settings, or if the disk table does not list the block server: with kDiskRemoved after
// its removal. A disk that lacks the current format version or the configured lease_duration is not written
// before the cluster accepts the settings, and a blank disk not before its admission. No disk serves before a
// manager has compared its stamp. `disk_id` is the index in Config::block_servers. Calls `on_ready`, if set,
// once the disk is open or waits for one of those.
Task<Status> run_block_server(Environment environment, rpc::RpcServer& server, Disk& disk, DiskId disk_id,
                              SectorUsageReader read_usage, std::function<void()> on_ready = {});

}  // namespace gyrefs::cluster
