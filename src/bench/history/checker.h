#pragma once

#include "bench/history/history.h"

namespace gyrefs::bench {

// The promises of docs/guarantees.md.
enum class Promise : uint8_t { kP1 = 1, kP2, kP3, kP4, kP5 };

constexpr Duration kMaxStall = 60s;

struct CheckOptions {
  // The greatest difference between the clocks of two machines.
  uint64_t clock_skew_us = 0;
};

struct Violation {
  Promise promise;
  // Points into the History.
  const Operation* operation;
  std::string cause;
};

// Returns the violations in the order in which their operations began.
std::vector<Violation> find_violations(const History& history, const CheckOptions& options);

// Returns true if a client has read all files after the last mutation.
bool has_final_pass(const History& history);

}  // namespace gyrefs::bench
