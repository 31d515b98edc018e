#pragma once

#include <algorithm>
#include <utility>

#include "base/types.h"

namespace gyrefs::space {

// A token bucket for the bytes that a node requests because other shards are late. In a saturated cluster
// many shards are late, and unlimited hedging would add to the load that delays them.
class HedgeBudget {
 public:
  void record_read(uint64_t size) { add_bytes(size / kReadBytesPerHedgedByte); }
  // Returns false if the budget is exhausted. Otherwise `size` may exceed the balance.
  bool try_consume(uint64_t size, TimePoint now) {
    const Duration elapsed_time = std::min<Duration>(now - std::exchange(refill_time_, now), 1min);
    add_bytes(kBytesPerSecond * elapsed_time / 1s);
    if (balance_ <= 0) return false;
    balance_ -= static_cast<int64_t>(size);
    return true;
  }

 private:
  static constexpr int64_t kCapacity = 4 * kMiB;
  static constexpr uint64_t kReadBytesPerHedgedByte = 32;
  // For infrequent small reads, of which a hedge requests a whole row.
  static constexpr int64_t kBytesPerSecond = 256 * kKiB;

  void add_bytes(uint64_t size) { balance_ = std::min(kCapacity, balance_ + static_cast<int64_t>(size)); }

  int64_t balance_ = kCapacity;
  TimePoint refill_time_;
};

}  // namespace gyrefs::space
