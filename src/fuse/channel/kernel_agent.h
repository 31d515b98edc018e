#pragma once

#include "fuse/channel/agent_launcher.h"
#include "fuse/channel/agent_process.h"
#include "fuse/channel/request.h"
#include "fuse/node_table.h"
#include "runtime/environment.h"
#include "runtime/linux/event_loop.h"

namespace gyrefs::fuse {

// A process that makes system calls on the daemon's own mount, one at a time. It starts on first use.
//
// No notification lowers a cached size, replaces a cached mode or moves a directory entry. Only the reply to
// a request does, and the agent causes such requests. It is a process because a thread that waits for its own
// process could be neither stopped nor killed.
//
// The calls fail with EBADF if the kernel has no inode for a node id, with EPERM if that has no path and the
// daemon lacks CAP_DAC_READ_SEARCH, and with ENODEV if the mount has left the daemon's mount namespace.
class KernelAgent {
 public:
  KernelAgent(const Environment& environment, AgentLauncher& launcher)
      : environment_(environment), launcher_(launcher) {}

  bool is_sender_of(const Request& request) const {
    return process_ && request.header.pid == process_->process_id;
  }
  // Causes a GETATTR, and returns the attributes that the kernel has afterwards. Takes no inode lock.
  Task<Result<AgentResult>> stat_node(NodeId id);
  // Returns the attributes that the kernel has. Causes no request for `id`, and waits for no page.
  Task<Result<AgentResult>> read_cached_attributes(NodeId id);
  // Takes and releases the inode lock of `id`, and causes a REMOVEXATTR that has no effect.
  Task<Status> wait_for_inode_lock(NodeId id);
  // Causes a LOOKUP.
  Task<Status> stat_entry(AgentEntry entry);
  // Causes a LOOKUP of each location, and a RENAME.
  Task<Status> rename_entry(AgentEntry source, AgentEntry target);
  // Makes the kernel drop the entry of the removed `directory`, without waiting for an inode lock. Fails with
  // ETIMEDOUT if the entry may still exist. Its LOOKUP comes from a thread that is_sender_of does not know.
  Task<Status> drop_entry(AgentEntry entry, NodeId directory);

 private:
  Task<Result<AgentResult>> execute_command(AgentCommand command);

  Environment environment_;
  AgentLauncher& launcher_;
  Mutex mutex_;
  std::optional<AgentLauncher::Agent> process_;
  uint64_t last_sequence_ = 0;
};

}  // namespace gyrefs::fuse
