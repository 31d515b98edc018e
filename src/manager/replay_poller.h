#pragma once

#include "fs/node_context.h"
#include "token/token_server.h"

namespace gyrefs::manager {

// While the write replay of a member lasts, asks the leader for its remaining inodes, and passes them to
// `token_server`. A replay that waits for metadata space needs the deletion of other files. Never returns.
Task<> poll_unreplayed_inodes(const fs::NodeContext& context, token::TokenServer& token_server);

}  // namespace gyrefs::manager
