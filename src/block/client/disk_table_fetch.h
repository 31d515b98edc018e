#pragma once

#include "rpc/rpc_client.h"

namespace gyrefs::block {

// Adopts the DiskTable of the block server at `address` if it is newer. Fails with ENODATA if that server has
// lost the table that its replicas follow. With `sends_table`, the server also adopts this process's table if
// that is newer.
Task<Status> fetch_disk_table_from(const Environment& environment, rpc::RpcClient& rpc, Address address,
                                   bool sends_table = false);

// For a process that cannot ask a leader: asks some block servers for a newer DiskTable, and adopts the
// newest. They are the replicas of the cluster record, as far as the process knows them, and a few servers
// from `first_index` on, modulo their number. `sends_table` applies only to those replicas.
Task<> fetch_disk_table(const Environment& environment, rpc::RpcClient& rpc, uint64_t first_index,
                        bool sends_table = false);

}  // namespace gyrefs::block
