#pragma once

#include "fuse/lock_holders/holder_search.h"

namespace gyrefs::fuse {

// The processes of the simulated nodes, and the lock records of their exited daemons. The definitions of
// holder_search.h and LockHolderFile in this program use the only instance.
struct FakeProcesses {
  struct Process {
    // Process 1 is the parent of an orphan.
    uint32_t parent_id = 1;
    std::optional<FileIdentity> open_file;
    // Any other process exits at its first signal.
    bool ignores_sigterm = false;
    bool is_running = true;
    std::vector<int> signal_numbers;
  };

  FakeProcesses();
  ~FakeProcesses();

  // By process id.
  std::map<uint32_t, Process> processes;
  // The next LockHolderFile takes these.
  std::vector<LockHolder> previous_holders;
  // Called after each search has read `processes`, and before the daemon has its result.
  std::function<void()> on_search;
};

}  // namespace gyrefs::fuse
