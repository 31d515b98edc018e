#pragma once

// GYREFS_GUARD(name) marks a check or a wait on which correctness depends. It is the constant `true` in the
// product. The tests link copies of the libraries in which one guard can be disabled, to show that they
// detect its absence. tests/guards/guards.txt lists each guard with the test that does.
#ifdef GYREFS_SWITCHABLE_GUARDS

#include <cstdlib>
#include <string_view>

namespace gyrefs::inline base {

// The name of the guard that is disabled in this process, or empty.
inline std::string_view disabled_guard_name = [] {
  const char* name = std::getenv("GYREFS_DISABLED_GUARD");
  return name == nullptr ? "" : name;
}();

}  // namespace gyrefs::inline base

#define GYREFS_GUARD(name) (::gyrefs::disabled_guard_name != #name)

#else

#define GYREFS_GUARD(name) true

#endif
