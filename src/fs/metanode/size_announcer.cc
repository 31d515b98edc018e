#include "fs/metanode/size_announcer.h"

#include "base/check.h"

namespace gyrefs::fs {

Task<> SizeAnnouncer::announce_size(InodeId id, std::shared_ptr<SizeState> state, Incarnation caller,
                                    SizeVersion version) {
  while (state->get_announced_version(caller) < version && GYREFS_GUARD(size_announcement)) {
    if (std::exchange(state->is_announcing, true)) {
      co_await state->announcement_finished.wait();
      continue;
    }
    const SizeVersion latest{state->generation.value(), state->size};
    GYREFS_CHECK(version <= latest);
    const TimePoint start_time = context_.runtime.get_time();
    proto::SizeNotice notice;
    notice.set_inode(id);
    notice.set_generation(latest.generation);
    notice.set_size(latest.size);
    if (state->announced.generation == latest.generation) notice.set_announced_size(state->announced.size);
    std::erase_if(state->watchers, [&](const auto& watcher) { return !context_.is_active(watcher.first); });
    std::set<Incarnation> watchers;
    for (const auto& [node, sequence] : state->watchers) watchers.insert(watchers.end(), node);
    context_.count_event("size_announcement_count");
    for (const auto& reply : co_await notifier_.notify_nodes(watchers, notice)) state->update_watcher(reply);
    state->announced = std::max(state->announced, latest);
    state->is_announcing = false;
    latency_.record(context_.runtime.get_time() - start_time);
    state->announcement_finished.notify_all();
  }
}

}  // namespace gyrefs::fs
