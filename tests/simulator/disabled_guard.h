#pragma once

#include <utility>

#include "base/guard.h"

namespace gyrefs {

// Disables GYREFS_GUARD(name) in all simulated processes for its lifetime. `name` must outlive it.
class DisabledGuard {
 public:
  explicit DisabledGuard(std::string_view name) : previous_name_(std::exchange(disabled_guard_name, name)) {}
  DisabledGuard(const DisabledGuard&) = delete;
  DisabledGuard& operator=(const DisabledGuard&) = delete;
  ~DisabledGuard() { disabled_guard_name = previous_name_; }

 private:
  std::string_view previous_name_;
};

}  // namespace gyrefs
