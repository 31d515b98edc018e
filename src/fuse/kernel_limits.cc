#include "fuse/kernel_limits.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <climits>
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
  // Without the lock, a mount with a smaller atomic_write_size could overwrite a higher limit.
  if (flock(descriptor, LOCK_EX) != 0) return errno;
  const uint64_t limit = read_limit(path);
  if (limit >= page_count) return 0;
  const std::string text = std::to_string(page_count) + "\n";
  if (write(descriptor, text.data(), text.size()) < 0) return errno;
  logger.info("raised fs.fuse.max_pages_limit from {} to {}", limit, page_count);
  return 0;
}

}  // namespace

Result<uint16_t> ensure_max_pages(uint64_t atomic_write_size, spdlog::logger& logger,
                                  const std::string& limit_path) {
  const uint64_t page_size = getpagesize();
  // An unaligned buffer touches one more page, and each buffer of a writev up to two more.
  const uint64_t required_count = divide_rounding_up(atomic_write_size, page_size) + 1;
  const uint64_t desired_count = std::min<uint64_t>(required_count + 2 * IOV_MAX, UINT16_MAX);
  if (required_count > desired_count) {
    return make_error(EINVAL, fmt::format("atomic_write_size {} exceeds the FUSE maximum of {} bytes",
                                          atomic_write_size, (desired_count - 1) * page_size));
  }
  const int error =
      read_limit(limit_path) < desired_count ? raise_limit(limit_path, desired_count, logger) : 0;
  const uint64_t limit = read_limit(limit_path);
  if (limit >= required_count) return static_cast<uint16_t>(std::min(limit, desired_count));

  const std::string remedy =
      error == ENOENT
          ? "Linux 6.13 or later is needed"
          : fmt::format("raising it failed ({}); as root, run 'sysctl fs.fuse.max_pages_limit={}'",
                        std::strerror(error), desired_count);
  return make_error(EPERM,
                    fmt::format("the kernel would split a write of atomic_write_size {}, because "
                                "fs.fuse.max_pages_limit is {}: {}, or set atomic_write_size to at most {}",
                                atomic_write_size, limit, remedy, (limit - 1) * page_size));
}

}  // namespace gyrefs::fuse
