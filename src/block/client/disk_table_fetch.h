#pragma once

#include "rpc/rpc_client.h"

namespace gyrefs::block {

// Adopts the DiskTable of the block server at `address` if it is newer. Fails with ENODATA if that server has
// lost the table that its replicas follow, and with EXDEV if it is of another instance of the cluster.
Task<Status> fetch_disk_table_from(const Environment& environment, rpc::RpcClient& rpc, Address address);

// For a process that cannot ask a leader: asks some block servers for a newer DiskTable, and adopts the
// newest. They are the replicas of the cluster record, as far as the process knows them, and a few servers
// from `first_index` on, modulo their number. With `sends_table`, those replicas also adopt this process's
// table if that is newer. Returns the instance id that most of the replies have, if those are more than
// fault_tolerance.
Task<std::optional<uint64_t>> fetch_disk_table(const Environment& environment, rpc::RpcClient& rpc,
                                               uint64_t first_index, bool sends_table = false);

}  // namespace gyrefs::block
