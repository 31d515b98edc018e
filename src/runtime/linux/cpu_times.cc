#include "runtime/linux/cpu_times.h"

#include <algorithm>
#include <array>
#include <numeric>
#include <sstream>

namespace gyrefs::inline runtime {

CpuTimes parse_cpu_times(std::istream& statistics, const cpu_set_t& cores) {
  constexpr std::string_view kPrefix = "cpu";
  constexpr size_t kIdleIndex = 3;
  constexpr size_t kIoWaitIndex = 4;
  constexpr size_t kStealIndex = 7;
  CpuTimes times{.core_count = 0};
  std::string line;
  // The first line has the sums of all cores.
  std::getline(statistics, line);
  while (std::getline(statistics, line) && line.starts_with(kPrefix)) {
    std::istringstream fields(line.substr(kPrefix.size()));
    size_t core = 0;
    // user, nice, system, idle, iowait, irq, softirq, steal.
    std::array<uint64_t, 8> tick_counts{};
    fields >> core;
    for (uint64_t& tick_count : tick_counts) fields >> tick_count;
    if (!CPU_ISSET(core, &cores)) continue;
    ++times.core_count;
    times.total_time += std::reduce(tick_counts.begin(), tick_counts.end());
    times.idle_time += tick_counts[kIdleIndex] + tick_counts[kIoWaitIndex];
    times.stolen_time += tick_counts[kStealIndex];
  }
  times.core_count = std::max(times.core_count, 1U);
  return times;
}

}  // namespace gyrefs::inline runtime
