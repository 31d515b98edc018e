#include "manager/log_prefetcher.h"

#include "base/timeouts.h"

namespace gyrefs::manager {
namespace {

// Bounds the memory, and the added load of a leader that is itself the cause of the silence.
constexpr size_t kMaxPrefetchCount = 8;

}  // namespace

LogPrefetcher::LogPrefetcher(const fs::NodeContext& context, const cluster::ClusterManager& manager)
    : context_(context), manager_(manager), tasks_(context.tasks) {
  tasks_.spawn(poll_silent_members());
}

storage::PrefetchedBlocks LogPrefetcher::take_blocks(Incarnation member) {
  const auto entry = prefetches_.extract(member);
  if (entry.empty()) return {};
  if (!entry.mapped().blocks.empty()) context_.count_event("probe_prefetched_log_replayed");
  return std::move(entry.mapped().blocks);
}

Task<> LogPrefetcher::poll_silent_members() {
  while (true) {
    co_await context_.runtime.sleep_for(LeaseTiming(context_.config).node.renewal_interval / 4);
    const std::vector<Incarnation> members = manager_.list_silent_members();
    std::erase_if(prefetches_,
                  [&](const auto& entry) { return std::ranges::count(members, entry.first) == 0; });
    // A read can take space in a full metadata area.
    if (context_.blocks.is_congested()) continue;
    for (const Incarnation member : members) {
      if (prefetches_.size() == kMaxPrefetchCount || prefetches_.contains(member) ||
          context_.membership.get_view().get_state(member) >= cluster::MemberState::kFenced)
        continue;
      Prefetch& prefetch = prefetches_.try_emplace(member, context_.runtime).first->second;
      prefetch.task.spawn(storage::prefetch_log(context_.runtime, context_.blocks,
                                                block::KeySpace::kMetadataLog, member, prefetch.blocks));
    }
  }
}

}  // namespace gyrefs::manager
