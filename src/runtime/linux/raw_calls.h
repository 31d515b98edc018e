#pragma once

#include <fcntl.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <cstddef>
#include <cstdint>
#include <span>

// The calls on descriptors for a thread that may have a private descriptor table (descriptor_table.h). They
// bypass the C library, because ThreadSanitizer identifies a descriptor by its number, and would report a
// race with the unrelated descriptor of another thread. Each returns -1 and sets errno after a failure.
namespace gyrefs::inline runtime {

// Adds O_CLOEXEC to `flags`.
inline int open_raw(const char* path, int flags) {
  return static_cast<int>(syscall(SYS_openat, AT_FDCWD, path, flags | O_CLOEXEC));
}

inline void close_raw(int descriptor) { syscall(SYS_close, descriptor); }

inline ssize_t read_raw(int descriptor, std::span<char> target, uint64_t offset) {
  return syscall(SYS_pread64, descriptor, target.data(), target.size(), offset);
}

inline ssize_t read_raw_directory(int descriptor, std::span<std::byte> entries) {
  return syscall(SYS_getdents64, descriptor, entries.data(), entries.size());
}

inline ssize_t write_raw(int descriptor, std::span<const iovec> sources) {
  return syscall(SYS_writev, descriptor, sources.data(), sources.size());
}

template <typename Argument>
long send_raw_ioctl(int descriptor, unsigned long request, Argument argument) {
  return syscall(SYS_ioctl, descriptor, request, argument);
}

}  // namespace gyrefs::inline runtime
