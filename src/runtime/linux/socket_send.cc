#include "runtime/linux/socket_send.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <optional>

#include "base/types.h"

namespace gyrefs::inline runtime {
namespace {

// Carries page references from memory to a socket.
class SplicePipe {
 public:
  SplicePipe() {
    // If the size is refused, each call transfers less.
    if (pipe2(descriptors_.data(), O_CLOEXEC | O_NONBLOCK) == 0)
      fcntl(descriptors_[0], F_SETPIPE_SZ, kMiB / 2);
  }
  SplicePipe(const SplicePipe&) = delete;
  SplicePipe& operator=(const SplicePipe&) = delete;
  ~SplicePipe() {
    for (const int descriptor : descriptors_) close(descriptor);
  }

  int get_read_end() const { return descriptors_[0]; }
  int get_write_end() const { return descriptors_[1]; }

 private:
  std::array<int, 2> descriptors_{-1, -1};
};

ssize_t splice_vectors(int socket, std::span<const iovec> vectors, bool has_more) {
  thread_local std::optional<SplicePipe> pipe;
  if (!pipe) pipe.emplace();
  const ssize_t piped_size = vmsplice(pipe->get_write_end(), vectors.data(), vectors.size(), 0);
  const ssize_t sent_size = piped_size < 0 ? -1
                                           : splice(pipe->get_read_end(), nullptr, socket, nullptr,
                                                    piped_size, has_more ? SPLICE_F_MORE : 0);
  // The thread's next call may be for another socket, so unsent pages are discarded with the pipe.
  if (sent_size < 0 || sent_size < piped_size) {
    const int error_number = errno;
    pipe.reset();
    errno = error_number;
  }
  return sent_size;
}

}  // namespace

ssize_t send_vectors(int socket, const SendVectors& bytes) {
  if (bytes.is_zero_copy) {
    const ssize_t sent_size = splice_vectors(socket, bytes.vectors, bytes.has_more);
    // The process may lack descriptors for the pipe, or the right to splice. A copy needs neither, and fails
    // too if the connection has broken.
    if (sent_size >= 0 || errno == EAGAIN) return sent_size;
  }
  const msghdr message{.msg_iov = bytes.vectors.data(), .msg_iovlen = bytes.vectors.size()};
  return sendmsg(socket, &message, MSG_NOSIGNAL | (bytes.has_more ? MSG_MORE : 0));
}

}  // namespace gyrefs::inline runtime
