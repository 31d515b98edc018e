#include "runtime/runtime.h"

#include <algorithm>

namespace gyrefs::inline runtime {

CpuLoad Runtime::get_cpu_load() {
  const TimePoint now = get_time();
  if (now < next_cpu_sample_time_) return cpu_load_;
  next_cpu_sample_time_ = now + kMinLoadInterval;
  const CpuTimes previous = std::exchange(cpu_times_, read_cpu_times());
  cpu_load_.core_count = cpu_times_.core_count;
  // The times decrease when the process loses a core.
  if (cpu_times_.total_time > previous.total_time && cpu_times_.idle_time >= previous.idle_time) {
    const auto compute_fraction = [&](uint64_t CpuTimes::* time) {
      return static_cast<double>(cpu_times_.*time - std::min(cpu_times_.*time, previous.*time)) /
             static_cast<double>(cpu_times_.total_time - previous.total_time);
    };
    cpu_load_.utilization = std::max(0.0, 1 - compute_fraction(&CpuTimes::idle_time));
    cpu_load_.stolen_fraction = std::min(cpu_load_.utilization, compute_fraction(&CpuTimes::stolen_time));
  }
  return cpu_load_;
}

}  // namespace gyrefs::inline runtime
