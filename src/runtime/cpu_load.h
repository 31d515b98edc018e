#pragma once

#include "base/types.h"

namespace gyrefs::inline runtime {

// A measurement of load covers at least this much time.
constexpr Duration kMinLoadInterval = 250ms;

// The cumulative times of the cores on which a process may run, in any one unit.
struct CpuTimes {
  uint32_t core_count = 1;
  uint64_t total_time = 0;
  uint64_t idle_time = 0;
  uint64_t stolen_time = 0;
};

// The use of those cores by all processes of the machine. Time that a hypervisor steals counts as used.
struct CpuLoad {
  uint32_t core_count = 1;
  // From 0 to 1.
  double utilization = 0;
  // The part of `utilization` for which the cores have waited for their hypervisor.
  double stolen_fraction = 0;

  double count_idle_cores() const { return core_count * (1 - utilization); }
};

}  // namespace gyrefs::inline runtime
