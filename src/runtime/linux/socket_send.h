#pragma once

#include <sys/uio.h>

#include <span>

namespace gyrefs::inline runtime {

struct SendVectors {
  std::span<iovec> vectors;
  // The socket may refer to the pages instead of copying them. See Buffer::enable_zero_copy.
  bool is_zero_copy = false;
  // Further bytes follow at once, so a partial segment can wait for them.
  bool has_more = false;
};

// Sends a prefix of `bytes` on a non-blocking socket, and returns its size, or -1 with errno set.
// Thread-safe. A zero-copy send to a closed connection raises SIGPIPE, which the thread must block or ignore.
ssize_t send_vectors(int socket, const SendVectors& bytes);

}  // namespace gyrefs::inline runtime
