#include "fuse/channel/kernel_features.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <linux/io_uring.h>
#include <linux/mount.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <fstream>
#include <future>
#include <map>

#include "base/range.h"
#include "fuse/channel/device.h"
#include "runtime/linux/descriptor_table.h"
#include "runtime/linux/raw_calls.h"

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

constexpr uint8_t kDirectByte = 1;
constexpr Duration kProbePollInterval = 50us;
constexpr uint64_t kProbeNodeId = FUSE_ROOT_ID + 1;

// The file system has one file under every name. Each READ and WRITE has one byte.
Reply make_probe_reply(const fuse_in_header& header) {
  constexpr fuse_attr kAttributes{.size = kKiB, .mode = S_IFREG | S_IRUSR | S_IWUSR, .nlink = 1};
  switch (header.opcode) {
    case FUSE_INIT:
      return make_reply(fuse_init_out{.major = FUSE_KERNEL_VERSION, .minor = FUSE_KERNEL_MINOR_VERSION});
    case FUSE_LOOKUP:
      return make_reply(fuse_entry_out{.nodeid = kProbeNodeId, .attr = kAttributes});
    case FUSE_GETATTR:
      return make_reply(fuse_attr_out{.attr = kAttributes});
    case FUSE_OPEN:
      return make_reply(fuse_open_out{.open_flags = FOPEN_DIRECT_IO | FOPEN_PARALLEL_DIRECT_WRITES});
    case FUSE_READ:
      // The data tells whether it has passed through the page cache.
      return make_reply(
          (reinterpret_cast<const fuse_read_in*>(&header + 1)->read_flags & FUSE_READ_LOCKOWNER) != 0
              ? kDirectByte
              : uint8_t{0});
    case FUSE_WRITE:
      return make_reply(fuse_write_out{.size = 1});
    default:
      return make_error(ENOSYS);
  }
}

template <typename... Arguments>
Result<int> invoke_system_call(int number, Arguments... arguments) {
  const long result = syscall(number, arguments...);
  if (const int error = errno; result < 0)
    return make_error(error, fmt::format("system call {} failed: {}", number, std::strerror(error)));
  return static_cast<int>(result);
}

// Returns a descriptor of the root directory.
Result<int> create_detached_mount(int device) {
  ASSIGN_OR_RETURN(const int context, invoke_system_call(SYS_fsopen, "fuse", 0));
  for (const auto& [key, value] : {std::pair<const char*, std::string>{"fd", std::to_string(device)},
                                   {"rootmode", "40000"},
                                   {"user_id", std::to_string(getuid())},
                                   {"group_id", std::to_string(getgid())}}) {
    RETURN_IF_ERROR(invoke_system_call(SYS_fsconfig, context, FSCONFIG_SET_STRING, key, value.c_str(), 0));
  }
  RETURN_IF_ERROR(invoke_system_call(SYS_fsconfig, context, FSCONFIG_CMD_CREATE, nullptr, nullptr, 0));
  return invoke_system_call(SYS_fsmount, context, 0, 0);
}

// Transfers one byte at the position of `file`. The index array of a new ring is zeroed, so it selects entry
// 0.
Status run_ring_entry(int file, uint8_t opcode) {
  io_uring_params parameters{};
  ASSIGN_OR_RETURN(const int ring, invoke_system_call(SYS_io_uring_setup, 1, &parameters));
  const auto store_value = [ring](off_t mapping_offset, size_t offset, const auto& value) -> Status {
    const size_t size = offset + sizeof(value);
    void* const mapping = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, ring, mapping_offset);
    if (mapping == MAP_FAILED) return make_error(errno, "cannot map an io_uring queue");
    std::memcpy(static_cast<char*>(mapping) + offset, &value, sizeof(value));
    munmap(mapping, size);
    return {};
  };
  // Static, because the entry outlives this function if the wait fails.
  static uint8_t buffer = 0;
  io_uring_sqe entry{};
  entry.opcode = opcode;
  entry.fd = file;
  entry.off = UINT64_MAX;
  entry.addr = reinterpret_cast<uintptr_t>(&buffer);
  entry.len = sizeof(buffer);
  RETURN_IF_ERROR(store_value(IORING_OFF_SQES, 0, entry));
  RETURN_IF_ERROR(store_value(IORING_OFF_SQ_RING, parameters.sq_off.tail, uint32_t{1}));
  RETURN_IF_ERROR(invoke_system_call(SYS_io_uring_enter, ring, 1, 0, 0, nullptr, size_t{0}));
  while (true) {
    const Result<int> result =
        invoke_system_call(SYS_io_uring_enter, ring, 0, 1, IORING_ENTER_GETEVENTS, nullptr, size_t{0});
    if (!has_error(result, EINTR)) return result.status();
  }
}

Result<bool> probe_ring_offset(int root, int open_flags) {
  ASSIGN_OR_RETURN(const int file, invoke_system_call(SYS_openat, root, "file", open_flags));
  RETURN_IF_ERROR(run_ring_entry(file, IORING_OP_READ));
  RETURN_IF_ERROR(run_ring_entry(file, IORING_OP_WRITE));
  return syscall(SYS_lseek, file, off_t{0}, SEEK_CUR) == 2;
}

Result<bool> probe_noappend_flag(int root) {
  ASSIGN_OR_RETURN(const int file, invoke_system_call(SYS_openat, root, "file", O_WRONLY));
  uint8_t byte = 0;
  const iovec buffer{&byte, sizeof(byte)};
  return syscall(SYS_pwritev2, file, &buffer, 1, off_t{0}, off_t{0}, kNoAppendFlag) >= 0 ||
         errno != EOPNOTSUPP;
}

Result<bool> probe_splice_source(int root) {
  ASSIGN_OR_RETURN(const int file, invoke_system_call(SYS_openat, root, "file", O_RDONLY));
  std::array<int, 2> pipe{};
  RETURN_IF_ERROR(invoke_system_call(SYS_pipe2, pipe.data(), O_NONBLOCK));
  RETURN_IF_ERROR(invoke_system_call(SYS_splice, file, nullptr, pipe[1], nullptr, size_t{1}, 0));
  uint8_t byte = 0;
  RETURN_IF_ERROR(invoke_system_call(SYS_read, pipe[0], &byte, sizeof(byte)));
  return byte != kDirectByte;
}

// The calling thread gets a private descriptor table, whose descriptors and mount end with the thread. That
// table lacks `device`, so the kernel aborts the thread's request if the daemon is killed.
Result<KernelFeatures> run_probe_calls(int device) {
  unshare_descriptor_table({device});
  ASSIGN_OR_RETURN(const int root, create_detached_mount(device));
  close_raw(device);
  KernelFeatures features{.is_probed = true};
  ASSIGN_OR_RETURN(features.advances_ring_offset, probe_ring_offset(root, O_RDWR));
  ASSIGN_OR_RETURN(features.advances_direct_ring_offset, probe_ring_offset(root, O_RDWR | O_DIRECT));
  ASSIGN_OR_RETURN(features.has_noappend_flag, probe_noappend_flag(root));
  features.splices_cached_pages = probe_splice_source(root).value_or(true);
  return features;
}

Result<KernelFeatures> serve_probe() {
  const int device = open("/dev/fuse", O_RDWR | O_NONBLOCK | O_CLOEXEC);
  if (device < 0) return make_error(errno, "cannot open /dev/fuse");
  std::future<Result<KernelFeatures>> features = std::async(std::launch::async, run_probe_calls, device);
  std::array<fuse_in_header, FUSE_MIN_READ_BUFFER / sizeof(fuse_in_header) + 1> request{};
  // The thread of the first request with each opcode.
  std::map<uint32_t, uint32_t> thread_ids;
  while (features.wait_for(kProbePollInterval) != std::future_status::ready) {
    if (read(device, request.data(), sizeof(request)) <= 0) continue;
    thread_ids.emplace(request[0].opcode, request[0].pid);
    write_reply(device, request[0].unique, make_probe_reply(request[0])).IgnoreError();
  }
  // Fails the FLUSH requests of the exiting thread.
  close(device);
  ASSIGN_OR_RETURN(KernelFeatures result, features.get());
  // The first WRITE is that of io_uring without O_DIRECT.
  result.uses_ring_worker_for_writes = thread_ids[FUSE_WRITE] != thread_ids[FUSE_OPEN];
  return result;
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

KernelFeatures probe_kernel_features(uint32_t protocol_minor_version, spdlog::logger& logger) {
  const Result<KernelFeatures> result = serve_probe();
  if (!result.ok()) logger.info("cannot probe the kernel: {}", std::string(result.status().message()));
  KernelFeatures features = result.value_or(KernelFeatures());
  // Linux 5.10.
  features.has_exec_update_lock = protocol_minor_version >= 32;
  logger.info(
      "kernel features: advances_ring_offset={} advances_direct_ring_offset={} has_noappend_flag={} "
      "uses_ring_worker_for_writes={} splices_cached_pages={}",
      features.advances_ring_offset, features.advances_direct_ring_offset, features.has_noappend_flag,
      features.uses_ring_worker_for_writes, features.splices_cached_pages);
  return features;
}

}  // namespace gyrefs::fuse
