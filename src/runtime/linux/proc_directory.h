#pragma once

#include <string>

namespace gyrefs::inline runtime {

// Returns the path of a proc file system with the process ids that this process uses in system calls. That is
// "/proc", unless /proc belongs to an ancestor of its PID namespace. Then it is a detached mount, or, without
// Linux 5.2 or CAP_SYS_ADMIN, a path that does not exist.
//
// The first call must follow close_other_descriptors, in a thread with the descriptor table of the process.
const std::string& get_proc_directory();

}  // namespace gyrefs::inline runtime
