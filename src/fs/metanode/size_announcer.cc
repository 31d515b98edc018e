#include "fs/metanode/size_announcer.h"

#include "base/check.h"

namespace gyrefs {
namespace {

// Switches for journal/exact-sizes.md.
int get_experiment_value(const char* name, int default_value) {
  const char* text = std::getenv(name);
  return text == nullptr ? default_value : std::stoi(text);
}

const int kMaxConcurrentAnnouncementCount = get_experiment_value("GYREFS_ANNOUNCEMENTS", 1);
const Duration kAnnouncementDelay = 1us * get_experiment_value("GYREFS_DELAY_US", 0);
const bool kSendsAnnouncedSize = get_experiment_value("GYREFS_PIGGYBACK", 1) != 0;

}  // namespace

Task<> SizeAnnouncer::announce_size(InodeId id, std::shared_ptr<SizeState> state, Incarnation caller,
                                    SizeVersion version) {
  while (state->get_announced_version(caller) < version && GYREFS_GUARD(size_announcement)) {
    if (state->announcement_count >= kMaxConcurrentAnnouncementCount || version <= state->started) {
      co_await state->announcement_finished.wait();
      continue;
    }
    ++state->announcement_count;
    if (kAnnouncementDelay > 0s) co_await context_.runtime.sleep_for(kAnnouncementDelay);
    const SizeVersion latest{state->generation.value(), state->size};
    GYREFS_CHECK(version <= latest);
    state->started = latest;
    const TimePoint start_time = context_.runtime.get_time();
    proto::SizeNotice notice;
    notice.set_inode(id);
    notice.set_generation(latest.generation);
    notice.set_size(latest.size);
    if (kSendsAnnouncedSize && state->announced.generation == latest.generation)
      notice.set_announced_size(state->announced.size);
    std::erase_if(state->watchers, [&](const auto& watcher) { return !context_.is_active(watcher.first); });
    std::set<Incarnation> watchers;
    for (const auto& [node, sequence] : state->watchers) watchers.insert(watchers.end(), node);
    context_.count_event("size_announcement_count");
    for (const auto& reply : co_await notifier_.notify_nodes(watchers, notice)) state->update_watcher(reply);
    state->announced = std::max(state->announced, latest);
    --state->announcement_count;
    latency_.record(context_.runtime.get_time() - start_time);
    state->announcement_finished.notify_all();
  }
}

}  // namespace gyrefs
