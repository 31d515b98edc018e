#pragma once

#include "base/check.h"

// GYREFS_CHECK_INVARIANT(I4, condition) asserts a condition that follows from an invariant in
// docs/architecture.md. It is always on in the product. The condition reads only the state of this process,
// and stays true if the process pauses at any instruction, so no fault and no input can violate it.
#ifdef GYREFS_SWITCHABLE_GUARDS

namespace gyrefs::inline base {

// A test clears this to show that it detects a disabled guard by its effect.
inline bool are_invariants_checked = true;

}  // namespace gyrefs::inline base

#else

namespace gyrefs::inline base {

constexpr bool are_invariants_checked = true;

}  // namespace gyrefs::inline base

#endif

#define GYREFS_CHECK_INVARIANT(id, condition)                        \
  (!::gyrefs::are_invariants_checked || static_cast<bool>(condition) \
       ? void()                                                      \
       : ::gyrefs::abort_on_failed_check("invariant " #id ": " #condition, __FILE__, __LINE__))
