#pragma once

#include <sys/types.h>

#include <map>
#include <string>
#include <vector>

#include "base/result.h"
#include "runtime/linux/descriptor_table.h"

namespace gyrefs::fuse {

// Starts the daemon's own executable, even if the package has been upgraded since. `descriptors` maps numbers
// in the child to descriptors of the daemon. The child must call close_other_descriptors, and leave the
// working directory.
//
// It has its own session and blocks all signals, so that only SIGKILL and SIGSTOP affect it.
Result<pid_t> spawn_child_process(std::vector<std::string> arguments, const std::map<int, int>& descriptors);

}  // namespace gyrefs::fuse
