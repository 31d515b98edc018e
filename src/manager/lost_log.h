#pragma once

#include "fs/node_context.h"

namespace gyrefs::manager {

// Records that a log of `member` could not be read completely, and returns once no node serves the contents
// of an inode that the lost records may have changed. Called on the leader, before the member's tokens are
// released. The member was expelled before `fence_epoch`.
Task<> record_lost_log(const fs::NodeContext& context, Incarnation member, Epoch fence_epoch);

}  // namespace gyrefs::manager
