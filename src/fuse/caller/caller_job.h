#pragma once

#include <optional>
#include <string>

#include "fuse/channel/blocking_thread_pool.h"

namespace gyrefs::fuse {

// Parses the content of /proc/TID/cgroup. Returns "slurm:ID" for a thread of a Slurm job, and otherwise the
// path of its cgroup, from the first of these in which that is not "/": version 2, systemd's hierarchy, any.
std::string parse_job(std::string_view cgroup_text);

// The fs::LoadTable::JobReader of a mount.
Task<std::optional<std::string>> read_caller_job(Runtime& runtime, BlockingThreadPool& pool,
                                                 uint32_t thread_id);

}  // namespace gyrefs::fuse
