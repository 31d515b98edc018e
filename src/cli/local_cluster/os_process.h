#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <vector>

#include "base/result.h"

namespace gyrefs::cli {

enum class ProcessState : uint8_t {
  kRunning,
  kPaused,
  // Killed or exiting. It may still hold its port, disk or mount.
  kExiting,
  kDead,
};

// Identifies one process for all time. A later process with the same pid has another start time or boot id.
struct ProcessIdentity {
  pid_t pid = 0;
  uint64_t start_time = 0;
  std::string boot_id;

  // Returns the identity of the process that now has `pid`.
  static ProcessIdentity from_pid(pid_t pid);
  // A missing or damaged file gives the identity of a dead process.
  static ProcessIdentity load(const std::filesystem::path& pid_file);
  Status save(const std::filesystem::path& pid_file) const;

  ProcessState get_state() const;
  // Does nothing to a dead process.
  void send_signal(int signal_number) const;
};

enum class DaemonSession : uint8_t { kNew, kInherited };

// Starts `arguments` in the root directory, with default signal handling, with its output
// appended to `log_path`, and with no other descriptor of this process.
Result<pid_t> spawn_daemon(std::vector<std::string> arguments, std::string environment_entry,
                           const std::filesystem::path& log_path,
                           DaemonSession session = DaemonSession::kNew);

// Runs `arguments`, searching $PATH, and returns the exit code, or 128 plus the number of the fatal signal.
Result<int> run_program(std::vector<std::string> arguments);

}  // namespace gyrefs::cli
