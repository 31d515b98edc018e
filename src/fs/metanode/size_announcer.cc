#include "fs/metanode/size_announcer.h"

#include "base/check.h"
#include "fs/client/holder_calls.h"

namespace gyrefs::fs {

Task<> SizeAnnouncer::announce_size(InodeId id, std::shared_ptr<SizeState> state, Incarnation caller,
                                    SizeVersion version, FileTime change_time) {
  // A writer without a delegation learns the change time from the reply to its next report.
  if (change_time > state->announced_time &&
      !(state->has_other_delegated_writer(caller) && GYREFS_GUARD(time_announcement)))
    change_time = {};
  state->shown_time = std::max(state->shown_time, change_time);
  while (state->announced_time < change_time ||
         (state->get_announced_version(caller) < version && GYREFS_GUARD(size_announcement))) {
    GYREFS_CHECK(version <= (SizeVersion{state->generation.value(), state->size}));
    if (version <= state->sent_version && change_time <= state->sent_time) {
      GYREFS_CHECK(state->pending_announcement_count > 0);
      co_await state->announcement_finished.wait();
    } else {
      co_await try_to_start_announcement(id, state);
    }
  }
}

Task<> SizeAnnouncer::try_to_start_announcement(InodeId id, std::shared_ptr<SizeState> state) {
  const Duration interval = kOverlapIntervalPerWatcher * static_cast<int64_t>(state->watchers.size());
  const TimePoint overlap_time = state->announcement_start_time + std::min(interval, kMaxOverlapInterval);
  if (state->pending_announcement_count >= kMaxPendingCount) {
    co_await state->announcement_finished.wait();
  } else if (state->pending_announcement_count > 0 && context_.runtime.get_time() < overlap_time) {
    co_await state->announcement_finished.wait_until(overlap_time);
  } else {
    start_announcement(id, state);
  }
}

void SizeAnnouncer::start_announcement(InodeId id, const std::shared_ptr<SizeState>& state) {
  state->sent_version = {state->generation.value(), state->size};
  state->sent_time = state->shown_time;
  state->announcement_start_time = context_.runtime.get_time();
  proto::SizeNotice notice = state->make_notice(id, state->sent_version.generation);
  notice.set_size(state->size);
  state->shown_time.serialize(notice);
  for (const Incarnation node :
       state->watcher_delays.list_slow_watchers(context_.membership.get_view(), state->watchers.size())) {
    notice.add_slow_watchers(node);
    notice.set_has_many_watchers(state->watchers.size() >= WatcherDelays::kManyWatcherCount &&
                                 GYREFS_GUARD(slow_watcher_marker));
  }
  for (auto watcher = state->watchers.begin(); watcher != state->watchers.end();) {
    if (const Incarnation node = watcher++->first; !context_.is_active(node)) state->remove_watcher(node);
  }
  std::set<Incarnation> nodes;
  const bool has_new_size = state->announced < state->sent_version;
  if (has_new_size || state->sent_confirmation < std::min(state->announced, state->required_confirmation)) {
    state->sent_confirmation = state->announced;
    for (const auto& [node, sequence] : state->watchers) nodes.insert(nodes.end(), node);
  }
  // Each of many writers below the new size would otherwise send a report, only to wait for its reply.
  if (has_new_size && state->announcement_start_time < state->concurrent_streams_end_time &&
      get_relay_group_size(context_.config, nodes.size()) > 1) {
    notice.set_has_confirmation(true);
    state->required_confirmation = state->sent_version;
  }
  if (state->announced_time < state->sent_time) {
    context_.count_event("time_announcement_count");
    for (const auto& [node, writer] : state->writers) {
      if (writer.is_delegated && context_.is_active(node)) nodes.insert(node);
    }
  }
  context_.count_event("size_announcement_count");
  if (state->pending_announcement_count++ > 0) context_.count_event("probe_overlapping_announcement");
  tasks_.spawn(run_announcement(state, std::move(nodes), std::move(notice)));
}

std::vector<WatcherDelays::Answer> SizeAnnouncer::list_answers(const std::set<Incarnation>& nodes,
                                                               const SizeNotifier::Replies& replies) const {
  std::vector<WatcherDelays::Answer> answers;
  answers.reserve(nodes.size());
  for (const auto& reply : replies) {
    answers.push_back({reply.node(), context_.holders.get_last_latency(reply.node()) -
                                         reply.handling_microseconds() * 1us});
  }
  if (answers.size() == nodes.size()) return answers;
  for (const Incarnation node : nodes) {
    if (!context_.is_active(node)) answers.push_back({node});
  }
  return answers;
}

Task<> SizeAnnouncer::run_announcement(std::shared_ptr<SizeState> state, std::set<Incarnation> nodes,
                                       proto::SizeNotice notice) {
  const TimePoint start_time = context_.runtime.get_time();
  const SizeNotifier::Replies replies = co_await notifier_.notify_nodes(nodes, notice);
  state->watcher_delays.record_announcement(list_answers(nodes, replies), context_.membership.get_view(),
                                            start_time, context_.runtime.get_time());
  for (const auto& reply : replies) state->update_watcher(reply);
  const SizeVersion version{notice.generation(), notice.size()};
  state->announced = std::max(state->announced, version);
  state->announced_time = std::max(state->announced_time, FileTime::parse(notice));
  --state->pending_announcement_count;
  latency_.record(context_.runtime.get_time() - start_time);
  state->announcement_finished.notify_all();
  while (notice.has_confirmation() && state->sent_confirmation < version)
    co_await try_to_start_announcement(notice.inode(), state);
}

}  // namespace gyrefs::fs
