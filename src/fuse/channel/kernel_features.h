#pragma once

#include <spdlog/logger.h>
#include <sys/uio.h>

#include <span>
#include <string>

namespace gyrefs::fuse {

inline const std::string kMaxPagesLimitPath = "/proc/sys/fs/fuse/max_pages_limit";

// The event loop reads and compares a WRITE of at most this size itself, if the kernel sends no larger ones.
// The requests of a split call are serial, so each wake-up of a worker would add to its duration.
constexpr size_t kMaxInlineRequestSize = 1024 * 1024;

// RWF_NOAPPEND of Linux 6.9, which older headers lack.
constexpr uint32_t kNoAppendFlag = 0x20;

// The kernel splits a call into requests of `page_count` pages. A page counts once for each buffer in it.
struct RequestLimit {
  // The max_write and max_read of the mount.
  uint32_t get_size() const;
  // True if `size` bytes in `buffer_count` buffers can fill a request, so that the call may go on.
  bool can_be_filled_by(uint64_t size, uint64_t buffer_count) const;
  // True if the first `size` bytes of `buffers` fill a request.
  bool is_filled_by(uint64_t size, std::span<const iovec> buffers) const;

  uint16_t page_count = 0;
};

// Returns the largest limit of at most `request_size` bytes that the kernel allows to mounts made from now
// on. Raises the number in the file `limit_path` if it can, and never lowers it.
RequestLimit choose_request_limit(uint64_t request_size, spdlog::logger& logger,
                                  const std::string& limit_path = kMaxPagesLimitPath);

// The behaviour of the running kernel that no flag of INIT shows.
struct KernelFeatures {
  // An io_uring request on a FOPEN_DIRECT_IO file advances its offset: without and with O_DIRECT.
  bool advances_ring_offset = false;
  bool advances_direct_ring_offset = false;
  // The kernel accepts RWF_NOAPPEND (Linux 6.9), so a write with O_APPEND need not be an append.
  bool has_noappend_flag = true;
  // io_uring leaves each write without O_DIRECT to a worker thread, so none interrupts a system call.
  bool uses_ring_worker_for_writes = false;
  // splice and sendfile use the page cache of a FOPEN_DIRECT_IO file, which needs the splice barrier.
  bool splices_cached_pages = true;
  // If false, the members above are assumptions.
  bool is_probed = false;
  // execve takes the lock that a read of /proc/TID/stack needs only after the other threads of its process
  // have ended (Linux 5.7). The protocol version shows that, and not the probe.
  bool has_exec_update_lock = false;
};

// Tests the kernel on a private FUSE file system that is attached to no directory, and logs the result.
// Returns the defaults if the daemon may not use io_uring. Blocks for milliseconds.
KernelFeatures probe_kernel_features(uint32_t protocol_minor_version, spdlog::logger& logger);

}  // namespace gyrefs::fuse
