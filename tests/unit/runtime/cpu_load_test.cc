#include <gtest/gtest.h>

#include <sstream>

#include "runtime/linux/cpu_times.h"
#include "simulator/simulator.h"

namespace gyrefs {
namespace {

TEST(CpuLoadTest, SumsTimesOfAllowedCores) {
  std::istringstream statistics(
      "cpu  9 9 9 9 9 9 9 9 0 0\n"
      "cpu0 1 2 3 40 50 6 7 8 1 2\n"
      "cpu1 1000 0 0 1000 0 0 0 0 0 0\n"
      "cpu12 100 0 0 200 0 0 0 300 0 0\n"
      "intr 1 2 3\n");
  cpu_set_t cores{};
  CPU_SET(0, &cores);
  CPU_SET(12, &cores);
  const CpuTimes times = parse_cpu_times(statistics, cores);
  EXPECT_EQ(times.core_count, 2U);
  EXPECT_EQ(times.total_time, 717U);
  EXPECT_EQ(times.idle_time, 290U);
  EXPECT_EQ(times.stolen_time, 308U);
}

TEST(CpuLoadTest, AveragesSinceLastMeasurement) {
  Simulator simulator;
  SimulatedProcess& process = simulator.add_process("host");
  EXPECT_EQ(process.get_cpu_load().count_idle_cores(), 1);
  process.set_external_cpu_load({.core_count = 4, .utilization = 0.5});
  simulator.run_for(kMinLoadInterval / 2);
  EXPECT_EQ(process.get_cpu_load().utilization, 0);
  process.set_external_cpu_load({.core_count = 4, .utilization = 1, .stolen_fraction = 0.5});
  simulator.run_for(kMinLoadInterval / 2);
  EXPECT_NEAR(process.get_cpu_load().stolen_fraction, 0.25, 1e-6);
  EXPECT_NEAR(process.get_cpu_load().count_idle_cores(), 1, 1e-6);
}

TEST(CpuLoadTest, CountsSimulatedEventLoopTime) {
  Simulator simulator;
  SimulatedProcess& process = simulator.add_process("host");
  process.set_cpu_time(10ms);
  const auto yield_repeatedly = [&]() -> Task<> {
    for (int count = 0; count < 100; ++count) co_await process.yield();
  };
  process.run(yield_repeatedly());
  EXPECT_GT(process.get_cpu_load().utilization, 0.95);
}

}  // namespace
}  // namespace gyrefs
