#include "fuse/file_lease_switch.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <fstream>

#include "runtime/linux/event_loop.h"

namespace gyrefs::fuse {
namespace {

bool write_lease_setting(const std::string& path, int value) {
  return static_cast<bool>(std::ofstream(path) << value << std::flush);
}

}  // namespace

Result<std::unique_ptr<FileLeaseSwitch>> FileLeaseSwitch::create(Paths paths) {
  const int descriptor = open(paths.state.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600);
  if (descriptor < 0) return make_system_error(errno, "cannot open " + paths.state);
  std::unique_ptr<FileLeaseSwitch> instance(new FileLeaseSwitch(paths, descriptor));
  if (TEMP_FAILURE_RETRY(flock(descriptor, LOCK_SH)) != 0)
    return make_system_error(errno, "cannot lock " + paths.state);
  if (int value = 1; std::ifstream(paths.setting) >> value && value == 0) return instance;
  if (ftruncate(descriptor, 1) != 0) return make_system_error(errno, "cannot write " + paths.state);
  if (!write_lease_setting(paths.setting, 0))
    return make_system_error(errno, "cannot write " + paths.setting);
  return instance;
}

FileLeaseSwitch::~FileLeaseSwitch() {
  // A conversion that fails drops the shared lock, so one of several simultaneous calls succeeds.
  const bool is_last = flock(state_descriptor_, LOCK_EX | LOCK_NB) == 0;
  if (is_last && lseek(state_descriptor_, 0, SEEK_END) > 0 && write_lease_setting(paths_.setting, 1))
    std::ignore = ftruncate(state_descriptor_, 0);
  close(state_descriptor_);
}

}  // namespace gyrefs::fuse
