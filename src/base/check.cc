#include "base/check.h"

#include <fmt/core.h>

#include <cstdio>
#include <cstdlib>

namespace gyrefs::inline base {

void abort_on_failed_check(std::string_view condition, std::string_view file, int line) {
  fmt::print(stderr, "{}:{}: check failed: {}\n", file, line, condition);
  std::abort();
}

}  // namespace gyrefs::inline base
