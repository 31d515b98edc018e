#pragma once

#include <list>

#include "fuse/channel/kernel_agent.h"

namespace gyrefs::fuse {

// The agents that correct and read the cached attributes of files. A stat that changes the size blocks on the
// file's locked pages, so it must delay neither the stat of another file nor a query.
class AgentPool {
 public:
  AgentPool(const Environment& environment, AgentLauncher& launcher)
      : environment_(environment), launcher_(launcher), query_agent_(environment, launcher) {}

  bool is_sender_of(const Request& request) const;
  // Both as in KernelAgent.
  Task<Result<AgentResult>> stat_node(NodeId id);
  Task<Result<AgentResult>> read_cached_attributes(NodeId id) {
    return query_agent_.read_cached_attributes(id);
  }

 private:
  Environment environment_;
  AgentLauncher& launcher_;
  KernelAgent query_agent_;
  std::list<KernelAgent> idle_agents_;
  std::list<KernelAgent> busy_agents_;
  Condition agent_released_;
};

}  // namespace gyrefs::fuse
