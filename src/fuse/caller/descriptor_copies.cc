#include "fuse/caller/descriptor_copies.h"

#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <mutex>
#include <set>
#include <thread>

#include "fuse/caller/caller_thread.h"
#include "runtime/linux/clocks.h"

namespace gyrefs::fuse {
namespace {

constexpr uint32_t kFileNumberCommand = _IOR('G', 1, uint64_t);
// PIDFD_THREAD of Linux 6.9.
constexpr unsigned kThreadPidfdFlag = O_EXCL;

struct OpenCopies {
  std::mutex mutex;
  std::multiset<TimePoint> start_times;
};

// Is never destroyed, because its threads are not joined.
OpenCopies& get_open_copies() {
  static auto* const open_copies = new OpenCopies();
  return *open_copies;
}

// The sanitizers do not know of private descriptor tables, so this file uses no wrapper of the C library.
void close_copies(const std::vector<int>& copies, TimePoint start_time) {
  for (const int copy : copies) syscall(SYS_close, copy);
  OpenCopies& open_copies = get_open_copies();
  const std::lock_guard lock(open_copies.mutex);
  open_copies.start_times.erase(open_copies.start_times.find(start_time));
}

Result<int> open_thread_pidfd(uint32_t thread_id) {
  int64_t pidfd = syscall(SYS_pidfd_open, thread_id, kThreadPidfdFlag);
  if (pidfd < 0 && errno == EINVAL) {
    const std::atomic<bool> is_cancelled = false;
    ASSIGN_OR_RETURN(const std::string status, CallerThread(thread_id, is_cancelled).read_file("status"));
    pidfd = syscall(SYS_pidfd_open, find_labelled_number(status, "Tgid:").value_or(0), 0);
  }
  if (pidfd < 0) return make_error(errno);
  return static_cast<int>(pidfd);
}

}  // namespace

Result<FileIdentity> get_file_identity(int directory, const std::string& path) {
  struct statx status{};
  if (statx(directory, path.c_str(), AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_INO, &status) != 0)
    return make_error(errno);
  return FileIdentity{makedev(status.stx_dev_major, status.stx_dev_minor), status.stx_ino};
}

Result<int> copy_descriptor(uint32_t thread_id, int descriptor) {
  ASSIGN_OR_RETURN(const int pidfd, open_thread_pidfd(thread_id));
  const auto copy = static_cast<int>(syscall(SYS_pidfd_getfd, pidfd, descriptor, 0));
  const int error_number = errno;
  syscall(SYS_close, pidfd);
  if (copy < 0) return make_error(error_number);
  return copy;
}

DescriptorCopies::~DescriptorCopies() {
  if (!start_time_) return;
  try {
    std::thread(close_copies, copies_, *start_time_).detach();
  } catch (const std::system_error&) {
    // At worst, the inspection times out.
    close_copies(copies_, *start_time_);
  }
}

Result<uint64_t> DescriptorCopies::get_file_number(uint32_t thread_id, int descriptor, FileIdentity file) {
  if (!start_time_) {
    start_time_ = get_boot_time();
    const std::lock_guard lock(get_open_copies().mutex);
    get_open_copies().start_times.insert(*start_time_);
  }
  ASSIGN_OR_RETURN(const int copy, copy_descriptor(thread_id, descriptor));
  copies_.push_back(copy);
  // The process may have reused `descriptor`, and no other file must get the ioctl.
  ASSIGN_OR_RETURN(const FileIdentity copied_file, get_file_identity(copy, ""));
  if (copied_file != file) return make_error(EBADF);
  uint64_t file_number = 0;
  if (syscall(SYS_ioctl, copy, kFileNumberCommand, &file_number) != 0) return make_error(errno);
  return file_number;
}

bool has_open_copies(TimePoint begin, TimePoint end) {
  OpenCopies& open_copies = get_open_copies();
  const std::lock_guard lock(open_copies.mutex);
  const auto first = open_copies.start_times.lower_bound(begin);
  return first != open_copies.start_times.end() && *first <= end;
}

std::optional<Reply> answer_copy_request(const Request& request) {
  // The signal 0 only tests whether the caller is a thread of the daemon.
  if (!request.has_opcode(FUSE_IOCTL, FUSE_FLUSH) ||
      syscall(SYS_tgkill, getpid(), request.header.pid, 0) != 0)
    return std::nullopt;
  // A copy has no writes and no POSIX locks, and its close must not wait for the cluster.
  if (request.has_opcode(FUSE_FLUSH)) return make_reply();
  const auto input = request.get_argument<fuse_ioctl_in>();
  if (input.cmd != kFileNumberCommand) return std::nullopt;
  return make_reply(fuse_ioctl_out{}, input.fh);
}

}  // namespace gyrefs::fuse
