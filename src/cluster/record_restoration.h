#pragma once

#include "cluster/cluster_record.h"

namespace gyrefs::cluster {

// The owner of a restored record. No process has this id, because candidate ids are odd.
constexpr CandidateId kUnknownCandidate = 2;

// Completes `record`, which may be absent or outdated after a loss of metadata, from a survey of the block
// servers. It then has the newest disk table, its next epoch and incarnation are unused, and every log that
// it lacked has a member. `table_epoch` is of the table that the process had before it read `record`. Fails
// with kUnavailable, and leaves `record` unchanged, if there is a newer table, if the table cannot be
// determined, or if a majority of a placement group does not answer.
Task<Status> restore_cluster_record(const Environment& environment, rpc::RpcClient& rpc, Epoch table_epoch,
                                    RecordValue& record);

}  // namespace gyrefs::cluster
