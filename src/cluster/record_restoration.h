#pragma once

#include "cluster/cluster_record.h"

namespace gyrefs::cluster {

// Completes `record`, which may be absent or outdated after a loss of metadata, from a survey of the block
// servers. Its next epoch and incarnation are then unused, and every log that it lacked has a member. Fails
// with kUnavailable if more than fault_tolerance failure groups do not answer.
Task<Status> restore_cluster_record(const Environment& environment, rpc::RpcClient& rpc, RecordValue& record);

}  // namespace gyrefs::cluster
