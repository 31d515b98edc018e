#pragma once

#include <list>

#include "fuse/kernel_agent.h"

namespace gyrefs::fuse {

// The agents that correct and read the cached attributes of files. A stat that changes the size blocks on the
// file's locked pages, so it must delay neither the stat of another file nor a query.
class AgentPool {
 public:
  AgentPool(const Environment& environment, const MountIdentity& mount)
      : environment_(environment), mount_(mount), query_agent_(environment, mount) {}

  bool is_sender_of(const Request& request) const;
  // Both as in KernelAgent.
  Task<Result<AgentResult>> stat_node(NodeId id);
  Task<Result<AgentResult>> read_cached_attributes(NodeId id) {
    return query_agent_.read_cached_attributes(id);
  }

 private:
  Environment environment_;
  const MountIdentity mount_;
  KernelAgent query_agent_;
  std::list<KernelAgent> idle_agents_;
  std::list<KernelAgent> busy_agents_;
  Condition agent_released_;
};

}  // namespace gyrefs::fuse
