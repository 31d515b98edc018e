#pragma once

#include <functional>
#include <memory>
#include <stdexcept>
#include <type_traits>
#include <vector>

#include "runtime/combinators.h"
#include "simulator/event_queue.h"
#include "simulator/simulated_disk.h"
#include "simulator/simulated_network.h"
#include "simulator/simulated_process.h"

namespace gyrefs {

// Delays the resumption of single coroutines, while the rest of their process continues. This reorders the
// steps within a process, which the latencies of the network and the disks cannot do.
struct DelayOptions {
  // Applies to each resumption of a suspended coroutine.
  double probability = 0;
  Duration maximum_delay{};
};

// Runs processes, a network and disks on one thread in virtual time. A run depends only on its seed.
// The environment variable GYREFS_SIMULATOR_LOG (trace, debug, info, ...) enables the loggers.
//
//   Simulator simulator(seed);
//   SimulatedProcess& server = simulator.add_process("server");
//   server.start([&](Environment environment) -> Task<> { ...; co_await wait_forever(); });
//   simulator.run([&]() -> Task<> {
//     RpcClient client(simulator.get_environment(), 1);
//     co_await simulator.sleep_for(1s);
//     server.crash();
//   });
//
// Declare the Simulator before the objects that use it. simulator/assertions.h has CO_ASSERT macros.
class Simulator : public EventQueue {
 public:
  static constexpr Duration kDefaultTimeLimit = 1h;

  explicit Simulator(uint64_t seed = 1, Config config = {});
  ~Simulator();

  // Shared by all processes. May be changed at any time.
  Config& get_config() { return config_; }
  SimulatedNetwork& get_network() { return network_; }
  // May be changed at any time.
  DelayOptions& get_delay_options() { return delay_options_; }
  // Selects delays by the seed: frequent short ones, rare long ones, or a mean between the two.
  void enable_random_delays();

  // The returned references are valid for the life of the Simulator.
  SimulatedProcess& add_process(std::string host);
  SimulatedDisk& add_disk(uint64_t size);
  const std::vector<std::unique_ptr<SimulatedProcess>>& get_processes() const { return processes_; }
  const std::vector<std::unique_ptr<SimulatedDisk>>& get_disks() const { return disks_; }
  // Returns the sum of a counter over all processes, across their restarts.
  uint64_t get_counter_total(std::string_view name) const;

  // The test's own process, on the host "driver". `run` uses it.
  SimulatedProcess& get_driver() { return *processes_.front(); }
  Environment get_environment() { return get_driver().get_environment(); }
  // For coroutines of the driver only.
  WaitOperation sleep_for(Duration duration) { return get_driver().sleep_for(duration); }

  // Runs the simulation until `task`, a coroutine of the driver, finishes, and returns its result. After
  // `time_limit` of virtual time, cancels it and throws, which fails a GoogleTest. Not for use in coroutines.
  template <typename T>
  T run(Task<T> task, Duration time_limit = kDefaultTimeLimit) {
    return get_driver().run(std::move(task), time_limit);
  }
  // The same for a lambda coroutine without parameters, which may capture by reference.
  template <std::invocable Function>
  auto run(Function function, Duration time_limit = kDefaultTimeLimit) {
    return run(function(), time_limit);
  }

 private:
  Config config_;
  DelayOptions delay_options_;
  SimulatedNetwork network_;
  std::vector<std::unique_ptr<SimulatedDisk>> disks_;
  std::vector<std::unique_ptr<SimulatedProcess>> processes_;
};

// Suspends until the caller is cancelled.
inline WaitOperation wait_forever() { return {nullptr, TimePoint::max()}; }

}  // namespace gyrefs
