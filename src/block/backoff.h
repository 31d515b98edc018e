#pragma once

#include <algorithm>
#include <utility>

#include "base/types.h"

namespace gyrefs::block {

// The delays between the attempts to reach a block server.
class BlockRetryBackoff {
 public:
  Duration take_delay() { return std::exchange(delay_, std::min<Duration>(2 * delay_, 500ms)); }

 private:
  Duration delay_ = 5ms;
};

}  // namespace gyrefs::block
