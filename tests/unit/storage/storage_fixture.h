#pragma once

#include <gmock/gmock.h>

#include "memory_store.h"
#include "simulator/assertions.h"

namespace gyrefs::storage {

// A simulator and a MemoryStore.
struct StorageFixture {
  explicit StorageFixture(uint64_t seed = 1) : simulator(seed), store(simulator) {}

  std::string make_random_bytes(size_t size) {
    std::string bytes(size, '\0');
    for (char& byte : bytes) byte = static_cast<char>(simulator.get_random_number());
    return bytes;
  }

  // Runs `task`, and cancels it after a random time of at most `max_duration`. Returns nullopt if it did.
  template <typename T>
  Task<std::optional<T>> run_until_crash(Task<T> task, Duration max_duration) {
    return run_with_timeout(environment.runtime, simulator.get_random_duration(0ms, max_duration),
                            std::move(task));
  }

  Simulator simulator;
  MemoryStore store;
  Config& config = simulator.get_config();
  Environment environment = simulator.get_environment();
};

}  // namespace gyrefs::storage
