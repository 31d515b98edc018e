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

void restore_setting_and_close(const std::string& setting_path, int state_descriptor) {
  // A conversion that fails drops the shared lock, so one of several simultaneous calls succeeds.
  const bool is_last = flock(state_descriptor, LOCK_EX | LOCK_NB) == 0;
  if (is_last && lseek(state_descriptor, 0, SEEK_END) > 0 && write_lease_setting(setting_path, 1))
    std::ignore = ftruncate(state_descriptor, 0);
  close(state_descriptor);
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

void FileLeaseSwitch::restore_if_unused(const Paths& paths) {
  const int descriptor = open(paths.state.c_str(), O_RDWR | O_CLOEXEC);
  if (descriptor >= 0) restore_setting_and_close(paths.setting, descriptor);
}

FileLeaseSwitch::~FileLeaseSwitch() { restore_setting_and_close(paths_.setting, state_descriptor_); }

}  // namespace gyrefs::fuse
