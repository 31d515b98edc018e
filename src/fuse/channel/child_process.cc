#include "fuse/channel/child_process.h"

#include <spawn.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>

#include "runtime/linux/event_loop.h"

namespace gyrefs::fuse {

Result<pid_t> spawn_child_process(std::vector<std::string> arguments, const std::map<int, int>& descriptors) {
  std::vector<char*> pointers(arguments.size() + 1);
  std::ranges::transform(arguments, pointers.begin(), [](std::string& text) { return text.data(); });
  // The allocator's background thread would double the process ids that an idle child takes.
  std::string allocator_setting = "MALLOC_CONF=background_thread:false";
  std::vector<char*> environment{allocator_setting.data()};
  for (char** entry = environ; *entry != nullptr; ++entry) environment.push_back(*entry);
  environment.push_back(nullptr);

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  int spare_number = STDERR_FILENO + 1;
  while (std::ranges::any_of(descriptors, [&](const auto& entry) {
    return entry.first == spare_number || entry.second == spare_number;
  })) {
    ++spare_number;
  }
  // Before glibc 2.29, a duplication to the same number does not clear FD_CLOEXEC.
  for (const auto& [number, descriptor] : descriptors) {
    posix_spawn_file_actions_adddup2(&actions, descriptor, spare_number);
    posix_spawn_file_actions_adddup2(&actions, spare_number, number);
  }
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGMASK);
  sigset_t signals;
  sigfillset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);

  pid_t process_id = 0;
  const int error =
      posix_spawn(&process_id, "/proc/self/exe", &actions, &attributes, pointers.data(), environment.data());
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) return make_system_error(error, "cannot start " + arguments[0]);
  return process_id;
}

}  // namespace gyrefs::fuse
