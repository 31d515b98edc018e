#pragma once

#include <absl/time/time.h>

#include <string>

#include "base/types.h"

namespace gyrefs::inline base {

// Returns the exact value in the syntax of the configuration file.
inline std::string format_duration(Duration duration) {
  return absl::FormatDuration(absl::FromChrono(duration));
}

}  // namespace gyrefs::inline base
