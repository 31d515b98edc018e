#pragma once

#include "fs/node_context.h"

namespace gyrefs::manager {

// The leader's deletion of the metadata reservations of failed and departed members, each as soon as the
// recovery step that needs it has ended. Never returns. No step of a recovery waits for it.
Task<> run_reservation_releases(fs::NodeContext context);

}  // namespace gyrefs::manager
