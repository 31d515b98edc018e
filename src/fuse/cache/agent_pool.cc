#include "fuse/cache/agent_pool.h"

#include <absl/cleanup/cleanup.h>

namespace gyrefs::fuse {
namespace {

// A further agent starts if none becomes idle within this time.
constexpr Duration kBlockedAgentDelay = 20ms;
constexpr size_t kMaxAgentCount = 8;

}  // namespace

bool AgentPool::is_sender_of(const Request& request) const {
  const auto is_sender = [&](const KernelAgent& agent) { return agent.is_sender_of(request); };
  return is_sender(query_agent_) || std::ranges::any_of(busy_agents_, is_sender);
}

Task<Result<AgentResult>> AgentPool::stat_node(NodeId id) {
  while (idle_agents_.empty()) {
    const bool is_blocked = busy_agents_.empty() || !co_await agent_released_.wait_until(
                                                        environment_.runtime.get_time() + kBlockedAgentDelay);
    if (is_blocked && busy_agents_.size() < kMaxAgentCount)
      idle_agents_.emplace_back(environment_, launcher_);
  }
  const auto agent = idle_agents_.begin();
  busy_agents_.splice(busy_agents_.end(), idle_agents_, agent);
  const absl::Cleanup release_agent = [&] {
    idle_agents_.splice(idle_agents_.begin(), busy_agents_, agent);
    agent_released_.notify_all();
  };
  co_return co_await agent->stat_node(id);
}

}  // namespace gyrefs::fuse
