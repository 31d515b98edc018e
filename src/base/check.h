#pragma once

#include <string_view>

namespace gyrefs::inline base {

// Prints the failed condition and aborts the process.
[[noreturn]] void abort_on_failed_check(std::string_view condition, std::string_view file, int line);

}  // namespace gyrefs::inline base

// Asserts an invariant, in every build type. Not for validation of input.
#define GYREFS_CHECK(condition) \
  (static_cast<bool>(condition) ? void() : ::gyrefs::abort_on_failed_check(#condition, __FILE__, __LINE__))
