#pragma once

#include "fs/node_context.h"
#include "fsck/findings.h"

namespace gyrefs::fsck {

// Compares the leader's usage of each account with the charges of `findings.inodes`, and sets
// `findings.usage_corrections`.
Task<Status> check_usage(const fs::NodeContext& context, Findings& findings);

}  // namespace gyrefs::fsck
