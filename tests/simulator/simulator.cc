#include "simulator/simulator.h"

namespace gyrefs {

Simulator::Simulator(uint64_t seed, Config config)
    : EventQueue(seed), config_(std::move(config)), network_(*this) {
  // A test of lapses sets it again. In the others, the end of a lease is an expulsion.
  config_.expulsion_timeout = 0s;
  // This applies only to the files of a directory with the buffered policy.
  config_.write_buffer_size = 16 * kMiB;
  add_process("driver");
}

Simulator::~Simulator() {
  for (const auto& process : processes_) process->crash();
  discard_events();
}

void Simulator::enable_random_delays() {
  constexpr std::array kChoices{DelayOptions{0.3, 1ms}, DelayOptions{0.03, 20ms}, DelayOptions{0.003, 1s}};
  delay_options_ = kChoices[get_random_below(kChoices.size())];
}

SimulatedProcess& Simulator::add_process(std::string host) {
  return *processes_.emplace_back(std::make_unique<SimulatedProcess>(*this, std::move(host)));
}

SimulatedDisk& Simulator::add_disk(uint64_t size) {
  return *disks_.emplace_back(std::make_unique<SimulatedDisk>(*this, size));
}

uint64_t Simulator::get_counter_total(std::string_view name) const {
  uint64_t total = 0;
  for (const auto& process : processes_) {
    const auto& counters = process->get_metrics().get_counters();
    if (const auto counter = counters.find(name); counter != counters.end()) total += counter->second;
  }
  return total;
}

}  // namespace gyrefs
