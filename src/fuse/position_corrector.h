#pragma once

#include <absl/container/flat_hash_map.h>

#include "fuse/request.h"
#include "fuse/user_thread_pool.h"

namespace gyrefs::fuse {

// Sets the file position after an append. Event loop only.
//
// The kernel computes it from its cached size, and stores it after the reply. So the caller is stopped with
// ptrace as it leaves the call, until a duplicate of its descriptor has been moved to the true end.
// See journal/append-position.md.
class PositionCorrector {
 public:
  struct Append {
    uint64_t file_number = 0;
    int descriptor = -1;
    // The position that the kernel is going to store, and the true one.
    uint64_t kernel_position = 0;
    uint64_t position = 0;
  };

  explicit PositionCorrector(const Environment& environment);

  // Precedes the reply to the last request of a call. Has no effect if the caller cannot be traced.
  Task<> correct_position(const Request& request, Append append);
  void forget_file(uint64_t number) { targets_.erase(number); }

  // The position of an open file, which the corrections in progress share.
  struct Target;

 private:
  Environment environment_;
  UserThreadPool threads_;
  // By file number.
  absl::flat_hash_map<uint64_t, std::weak_ptr<Target>> targets_;
};

}  // namespace gyrefs::fuse
