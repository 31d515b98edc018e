#pragma once

#include <sched.h>

#include <istream>

#include "runtime/cpu_load.h"

namespace gyrefs::inline runtime {

// Returns the sums of the times of `cores` in `statistics`, which has the format of /proc/stat.
CpuTimes parse_cpu_times(std::istream& statistics, const cpu_set_t& cores);

}  // namespace gyrefs::inline runtime
