#pragma once

#include <cstdint>
#include <vector>

#include "base/range.h"

namespace gyrefs::fuse {

// Recognizes the READ with which io_uring continues a short read of one open file.
//
// For an asynchronous read of a direct I/O file the kernel does not advance the offset, so that READ asks for
// the remaining size at the original offset. Its data would follow the same data in the caller's buffer, so
// it must be answered with end of file.
class ShortReadTracker {
 public:
  enum class Match : uint8_t {
    kNone,
    // The short read was part of a call of unknown size.
    kOffset,
    kOffsetAndSize,
  };

  // The max_read of the mount. No application is expected to use this size, so it identifies a split call.
  static uint64_t get_max_read_size(uint64_t atomic_write_size) { return atomic_write_size + 61; }

  // `is_split` tells whether `range` has the maximum size.
  void record_result(uint32_t thread_id, Range range, uint64_t result_size, bool is_split);
  // Removes the short read that a READ of `range` may continue.
  Match take_match(uint32_t thread_id, Range range);

 private:
  struct Call {
    uint32_t thread_id = 0;
    uint64_t offset = 0;
    Range last_range;
    // 0 for a split call that goes on at the end of `last_range`.
    uint64_t remaining_size = 0;
    bool is_split = false;
  };

  // The latest last. Calls that did not come from io_uring stay until newer ones displace them.
  std::vector<Call> calls_;
};

}  // namespace gyrefs::fuse
