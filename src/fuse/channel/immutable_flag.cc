#include "fuse/channel/immutable_flag.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include "runtime/linux/event_loop.h"

namespace gyrefs::fuse {
namespace {

// FS_IOC_GETFLAGS, FS_IOC_SETFLAGS and FS_IMMUTABLE_FL. Before glibc 2.37, <linux/fs.h> conflicts with
// <sys/mount.h> in a unity build.
constexpr auto kGetInodeFlagsCommand = _IOR('f', 1, long);
constexpr auto kSetInodeFlagsCommand = _IOW('f', 2, long);
constexpr int kImmutableFlag = 0x10;

}  // namespace

Status set_immutable_flag(const std::string& directory, bool is_immutable) {
  const int descriptor = open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC);
  if (descriptor < 0) return make_system_error(errno, "cannot open " + directory);
  const absl::Cleanup close_directory = [descriptor] { close(descriptor); };
  int flags = 0;
  // A file system without inode flags has no flag to clear.
  if (ioctl(descriptor, kGetInodeFlagsCommand, &flags) != 0)
    return is_immutable ? make_error(EOPNOTSUPP, "its file system has no immutable flag") : Status();
  if (((flags & kImmutableFlag) != 0) == is_immutable) return {};
  flags ^= kImmutableFlag;
  if (ioctl(descriptor, kSetInodeFlagsCommand, &flags) == 0) return {};
  return make_system_error(
      errno, "cannot change the immutable flag of " + directory + ", which needs CAP_LINUX_IMMUTABLE");
}

}  // namespace gyrefs::fuse
