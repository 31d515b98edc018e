#include "fuse/channel/kernel_limits.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <fstream>

#include "base/range.h"

namespace gyrefs::fuse {
namespace {

// The limit of kernels that have no setting for it.
constexpr uint64_t kFixedMaxPages = 256;

uint64_t read_limit(const std::string& path) {
  uint64_t limit = 0;
  return std::ifstream(path) >> limit ? limit : kFixedMaxPages;
}

// Returns an errno value, or 0.
int raise_limit(const std::string& path, uint64_t page_count, spdlog::logger& logger) {
  const int descriptor = open(path.c_str(), O_WRONLY | O_CLOEXEC);
  if (descriptor < 0) return errno;
  const absl::Cleanup close_descriptor = [descriptor] { close(descriptor); };
  // Without the lock, a mount with a smaller fuse_request_size could overwrite a higher limit.
  if (flock(descriptor, LOCK_EX) != 0) return errno;
  const uint64_t limit = read_limit(path);
  if (limit >= page_count) return 0;
  const std::string text = std::to_string(page_count) + "\n";
  if (write(descriptor, text.data(), text.size()) < 0) return errno;
  logger.info("raised fs.fuse.max_pages_limit from {} to {}", limit, page_count);
  return 0;
}

}  // namespace

uint32_t RequestLimit::get_size() const { return page_count * getpagesize(); }

bool RequestLimit::can_be_filled_by(uint64_t size, uint64_t buffer_count) const {
  const uint64_t page_size = getpagesize();
  // A buffer can begin with the last byte of a page, and end with the first byte of another.
  return std::min(size, (size + buffer_count * 2 * (page_size - 1)) / page_size) >= page_count;
}

bool RequestLimit::is_filled_by(uint64_t size, std::span<const iovec> buffers) const {
  const uint64_t page_size = getpagesize();
  uint64_t used_count = 0;
  for (const iovec& buffer : buffers) {
    const uint64_t length = std::min<uint64_t>(size, buffer.iov_len);
    const uint64_t page_offset = reinterpret_cast<uintptr_t>(buffer.iov_base) % page_size;
    if (length > 0) used_count += divide_rounding_up(page_offset + length, page_size);
    size -= length;
  }
  return used_count >= page_count;
}

RequestLimit choose_request_limit(uint64_t request_size, spdlog::logger& logger,
                                  const std::string& limit_path) {
  const uint64_t desired_count = std::clamp<uint64_t>(request_size / getpagesize(), 1, UINT16_MAX);
  const int error =
      read_limit(limit_path) < desired_count ? raise_limit(limit_path, desired_count, logger) : 0;
  // The setting exists from Linux 6.13 on.
  if (error != 0 && error != ENOENT)
    logger.info("fs.fuse.max_pages_limit cannot be raised: {}", std::strerror(error));
  return {static_cast<uint16_t>(std::min(read_limit(limit_path), desired_count))};
}

}  // namespace gyrefs::fuse
