#pragma once

#include "runtime/environment.h"

namespace gyrefs::cluster {

// Tells the leader that the block server with `config_index` has stopped cleanly, which defers the rebuild of
// its data. Gives up at once if no manager runs, and otherwise after kStopAnnouncementTimeout.
Task<> announce_disk_stop(Environment environment, size_t config_index);

}  // namespace gyrefs::cluster
