#include "runtime/linux/proc_directory.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "runtime/linux/raw_calls.h"

namespace gyrefs::inline runtime {
namespace {

// NSpid has one id for each namespace from that of /proc down to that of the process.
bool is_proc_of_ancestor_namespace() {
  std::ifstream status("/proc/self/status");
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with("NSpid:")) return std::ranges::count(line, '\t') > 1;
  }
  return false;
}

// Returns the descriptor of a mount that is in no mount table, or -1.
int create_detached_proc_mount() {
  // FSOPEN_CLOEXEC, FSMOUNT_CLOEXEC and FSCONFIG_CMD_CREATE, which glibc declares only from 2.36 on.
  constexpr unsigned kCloseOnExecFlag = 1;
  constexpr unsigned kCreateCommand = 6;
  const auto context = static_cast<int>(syscall(SYS_fsopen, "proc", kCloseOnExecFlag));
  if (context < 0) return -1;
  const bool is_created = syscall(SYS_fsconfig, context, kCreateCommand, nullptr, nullptr, 0) == 0;
  const int mount = is_created ? static_cast<int>(syscall(SYS_fsmount, context, kCloseOnExecFlag, 0)) : -1;
  close_raw(context);
  return mount;
}

}  // namespace

const std::string& get_proc_directory() {
  // Is never destroyed, because detached threads use it. /proc/self/fd has the descriptors of the main
  // thread.
  static const auto* const path = new std::string(
      is_proc_of_ancestor_namespace() ? "/proc/self/fd/" + std::to_string(create_detached_proc_mount())
                                      : "/proc");
  return *path;
}

}  // namespace gyrefs::inline runtime
