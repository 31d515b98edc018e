#include "fuse/page_cache_tracker.h"

#include <absl/cleanup/cleanup.h>

#include "runtime/combinators.h"

namespace gyrefs::fuse {
namespace {

// A notification that takes longer is assumed to wait for a pending READ.
constexpr Duration kSettleDelay = 2ms;
constexpr size_t kMaxCachedRangeCount = 64;

}  // namespace

void PageCacheTracker::InodeState::settle_reads(Range range) {
  for (PendingRead& read : reads) {
    if (read.is_settling || !read.range.overlaps(range)) continue;
    read.is_settling = true;
    outdated.insert(read.range);
    changed.notify_all();
  }
}

void PageCacheTracker::ReferenceReleaser::operator()(InodeState* state) const {
  if (--state->reference_count == 0 && state->cached.is_empty()) tracker->states_.erase(inode);
  if (--tracker->reference_count_ == 0) tracker->idle_.notify_all();
}

PageCacheTracker::PageCacheTracker(const Environment& environment, NotifyFunction notify)
    : environment_(environment), notify_(std::move(notify)), tasks_(environment.tasks) {}

Task<> PageCacheTracker::invalidate_pages(InodeId inode, Range range) {
  if (!states_.contains(inode)) co_return;
  const StateReference state = acquire_state(inode);
  mark_outdated(inode, *state, range);
  if (!state->has_outdated_pages()) co_return;

  // No READ may start under the old token between the last notification and the return to the caller.
  ++state->invalidation_call_count;
  const absl::Cleanup end_call = [&state] {
    --state->invalidation_call_count;
    state->changed.notify_all();
  };
  while (state->has_outdated_pages()) co_await state->changed.wait();
}

Task<Result<BufferList>> PageCacheTracker::read_pages(InodeId inode, NodeId node_id, Range range,
                                                      ReadFunction read) {
  const StateReference state = acquire_state(inode);
  PendingRead pending;
  pending.range = range;
  state->reads.push_back(pending);
  state->node_ids.insert(node_id);
  const absl::Cleanup end_read = [&state] { state->changed.notify_all(); };

  while (!pending.is_settling && (state->has_outdated_pages() || state->invalidation_call_count > 0)) {
    co_await state->changed.wait();
  }
  std::optional<Result<BufferList>> result;
  if (!pending.is_settling) {
    TaskGroup attempt(environment_.runtime);
    attempt.spawn(internal::store_result(read(true), result, &state->changed));
    while (!result && !pending.is_settling) co_await state->changed.wait();
  }
  if (!result) {
    environment_.count_event("probe_page_read_without_token");
    result = co_await read(false);
  }
  if (!pending.is_settling) {
    state->cached.insert(range);
    if (state->cached.get_range_count() > kMaxCachedRangeCount) {
      state->cached.insert({0, state->cached.get_end()});
    }
  }
  co_return *std::move(result);
}

Task<> PageCacheTracker::raise_cached_size(InodeId inode, NodeId node_id, uint64_t size) {
  if (size == 0) co_return;
  const StateReference state = acquire_state(inode);
  uint64_t& minimum_size = state->minimum_sizes[node_id];
  minimum_size = std::max(minimum_size, size);
  const uint64_t required_count = state->started_notification_count + 1;
  start_notifications(inode, *state);
  while (state->finished_notification_count < required_count) co_await state->changed.wait();
}

Task<> PageCacheTracker::run_page_operation(InodeId inode, Task<> operation) {
  const StateReference state = acquire_state(inode);
  co_await settle_reads_during(inode, *state, std::move(operation));
}

void PageCacheTracker::forget_pages(InodeId inode) {
  if (states_.contains(inode)) acquire_state(inode)->cached = {};
}

Task<> PageCacheTracker::wait_until_idle() {
  while (reference_count_ > 0) co_await idle_.wait();
}

PageCacheTracker::StateReference PageCacheTracker::acquire_state(InodeId inode) {
  InodeState& state = states_[inode];
  ++state.reference_count;
  ++reference_count_;
  return {&state, {this, inode}};
}

void PageCacheTracker::mark_outdated(InodeId inode, InodeState& state, Range range) {
  for (const Range part : state.cached.get_ranges(range)) state.outdated.insert(part);
  state.settle_reads(range);
  if (!state.outdated.is_empty()) start_notifications(inode, state);
}

void PageCacheTracker::start_notifications(InodeId inode, InodeState& state) {
  if (state.has_notification_task || tasks_.is_cancelled()) return;
  state.has_notification_task = true;
  tasks_.spawn(run_notifications(inode, acquire_state(inode)));
}

Task<> PageCacheTracker::run_notifications(InodeId inode, StateReference state) {
  while (!state->outdated.is_empty() || !state->minimum_sizes.empty()) {
    for (const Range range : state->outdated.get_ranges()) state->settle_reads(range);
    while (std::ranges::any_of(state->reads, &PendingRead::is_settling)) co_await state->changed.wait();

    const std::vector<Range> ranges = std::exchange(state->outdated, {}).get_ranges();
    for (const Range range : ranges) state->cached.erase(range);
    state->is_invalidating = !ranges.empty();
    std::map<NodeId, Notification> notifications;
    if (state->is_invalidating) {
      for (const NodeId node_id : state->node_ids) notifications[node_id].outdated_ranges = ranges;
    }
    for (const auto& [node_id, size] : std::exchange(state->minimum_sizes, {})) {
      notifications[node_id].minimum_size = size;
    }
    if (state->is_invalidating) environment_.count_event("page_invalidation_count");
    ++state->started_notification_count;

    co_await settle_reads_during(inode, *state, send_notifications(std::move(notifications)));
    state->is_invalidating = false;
    ++state->finished_notification_count;
    state->changed.notify_all();
  }
  state->has_notification_task = false;
}

Task<> PageCacheTracker::settle_reads_during(InodeId inode, InodeState& state, Task<> operation) {
  Event finished;
  TaskGroup group(environment_.runtime);
  group.spawn(set_event_after(std::move(operation), &finished));
  while (!co_await finished.wait_until(environment_.runtime.get_time() + kSettleDelay)) {
    // Read-ahead locks pages beyond its current READ, so any pending READ may be the obstacle.
    state.settle_reads(kWholeRange);
    if (!state.outdated.is_empty()) start_notifications(inode, state);
  }
}

Task<> PageCacheTracker::send_notifications(std::map<NodeId, Notification> notifications) {
  for (auto& [node_id, notification] : notifications) {
    notification.node_id = node_id;
    co_await notify_(std::move(notification));
  }
}

}  // namespace gyrefs::fuse
