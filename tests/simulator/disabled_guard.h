#pragma once

#include <utility>

#include "base/guard.h"
#include "base/invariant.h"

namespace gyrefs {

// Disables GYREFS_GUARD(name) in all simulated processes for its lifetime. `name` must outlive it.
// The assertions of the invariants are off meanwhile, so that the test has to detect the effect itself.
class DisabledGuard {
 public:
  explicit DisabledGuard(std::string_view name)
      : previous_name_(std::exchange(disabled_guard_name, name)),
        were_invariants_checked_(std::exchange(are_invariants_checked, false)) {}
  DisabledGuard(const DisabledGuard&) = delete;
  DisabledGuard& operator=(const DisabledGuard&) = delete;
  ~DisabledGuard() {
    disabled_guard_name = previous_name_;
    are_invariants_checked = were_invariants_checked_;
  }

 private:
  std::string_view previous_name_;
  bool were_invariants_checked_;
};

}  // namespace gyrefs
