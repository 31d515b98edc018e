#include "fuse/cache/page_cache_tracker.h"

#include <absl/cleanup/cleanup.h>
#include <unistd.h>

#include "base/timeouts.h"

namespace gyrefs::fuse {
namespace {

// An invalidation waits this long for a running READ. The time doubles with each restart of that READ, so a
// range that is overwritten continuously can be read.
constexpr Duration kReadGracePeriod = 1ms;
constexpr int kMaxGraceDoublingCount = 10;
constexpr Duration kStalledReadDuration = 500ms;
constexpr size_t kMaxCachedRangeCount = 64;

}  // namespace

Range round_to_pages(Range range) {
  const uint64_t page_size = getpagesize();
  return {range.begin / page_size * page_size,
          range.end > fs::kMaxFileSize ? kInfinity : divide_rounding_up(range.end, page_size) * page_size};
}

const PageCacheTracker::Invalidation* PageCacheTracker::InodeState::find_invalidation(Range range) const {
  const auto found = std::ranges::find_if(
      invalidations, [&](const Invalidation& other) { return other.range.overlaps(range); });
  return found == invalidations.end() ? nullptr : &*found;
}

void PageCacheTracker::InodeState::finish_read(PendingRead& read, Result<BufferList> result) {
  read.unlink();
  read.is_running = false;
  read.result = std::move(result);
  changed.notify_all();
}

std::vector<Range> PageCacheTracker::InodeState::list_valid_ranges(NodeId node_id, Range range) const {
  RangeSet valid;
  for (const Range part : cached.get_ranges(range)) valid.insert(part);
  for (const PendingRead& read : reads) {
    if (read.node_id == node_id) valid.erase(read.range);
  }
  return valid.get_ranges();
}

void PageCacheTracker::ReferenceReleaser::operator()(InodeState* state) const {
  if (--state->reference_count == 0 && state->cached.is_empty()) tracker->states_.erase(inode);
  if (--tracker->reference_count_ == 0) tracker->idle_.notify_all();
}

PageCacheTracker::PageCacheTracker(const Environment& environment, NotifyFunction notify,
                                   BarrierFunction wait_for_readers)
    : environment_(environment),
      notify_(std::move(notify)),
      wait_for_readers_(std::move(wait_for_readers)),
      tasks_(environment.tasks) {}

Task<> PageCacheTracker::invalidate_pages(InodeId inode, Range range) {
  if (!states_.contains(inode)) co_return;
  const StateReference state = acquire_state(inode);
  // No READ may start under the old token before the return to the caller.
  Invalidation invalidation;
  invalidation.start_time = environment_.runtime.get_time();
  invalidation.range = range;
  state->invalidations.push_back(invalidation);
  const absl::Cleanup resume_reads = [&state] { state->changed.notify_all(); };
  co_await stop_reads(*state, range);
  if (!state->cached.overlaps(range)) co_return;
  environment_.count_event("page_invalidation_count");
  for (const NodeId node_id : std::set(state->node_ids))
    co_await invalidate_node(inode, *state, node_id, range);
  // The kernel has dropped whole pages.
  const Range pages = round_to_pages(range);
  if (state->padding.overlaps(pages)) co_await wait_for_readers_(inode);
  state->cached.erase(pages);
  state->padding.erase(pages);
}

// Returns once no READ that overlaps `range` is running.
Task<> PageCacheTracker::stop_reads(InodeState& state, Range range) {
  const TimePoint start_time = environment_.runtime.get_time();
  while (true) {
    const auto read = std::ranges::find_if(state.reads, [&](const PendingRead& other) {
      return other.is_running && other.range.overlaps(range);
    });
    if (read == state.reads.end()) co_return;
    const TimePoint deadline =
        start_time + kReadGracePeriod * (1 << std::min(read->restart_count, kMaxGraceDoublingCount));
    if (environment_.runtime.get_time() < deadline) {
      co_await state.changed.wait_until(deadline);
      continue;
    }
    environment_.count_event("page_read_restart_count");
    read->is_running = false;
    ++read->restart_count;
    state.changed.notify_all();
  }
}

Task<> PageCacheTracker::invalidate_node(InodeId inode, InodeState& state, NodeId node_id, Range range) {
  std::vector<Range> sent_ranges;
  std::shared_ptr<Event> finished;
  TimePoint deadline = environment_.runtime.get_time() + kReadAheadTimeout;
  while (finished == nullptr || !finished->is_set()) {
    std::vector<Range> ranges = state.list_valid_ranges(node_id, range);
    if (ranges.empty()) co_return;
    // A READ that has arrived since the last notification may block it for as long as this call lasts.
    if (ranges != sent_ranges) {
      sent_ranges = ranges;
      finished = start_notification(inode, {.node_id = node_id, .outdated_ranges = std::move(ranges)});
    }
    if (co_await state.changed.wait_until(deadline)) continue;
    // The kernel ignores a failed read-ahead, unlocks all its pages, and then reads them one by one.
    fail_reads(inode, getpagesize());
    deadline = environment_.runtime.get_time() + kReadAheadTimeout;
  }
}

bool PageCacheTracker::may_have_pages(InodeId inode, Range range) const {
  const auto state = states_.find(inode);
  return state != states_.end() && state->second.cached.overlaps(range);
}

void PageCacheTracker::record_unrequested_pages(InodeId inode, NodeId node_id, Range range) {
  const StateReference state = acquire_state(inode);
  state->node_ids.insert(node_id);
  state->cached.insert(range);
}

Task<Result<BufferList>> PageCacheTracker::read_pages(InodeId inode, NodeId node_id, uint64_t unique,
                                                      Range range, ReadFunction read) {
  const StateReference state = acquire_state(inode);
  // The kernel has one READ for a page. The supervisor has failed the older one, which holds no lock any
  // more. So its end does not count as an I/O error. It arrives second if it has waited in the backlog.
  constexpr const char* kRepetitionMessage = "the kernel has repeated the READ";
  const auto has_common_page = [&](const PendingRead& other) {
    return other.node_id == node_id && other.range.overlaps(range);
  };
  if (std::ranges::any_of(state->reads, [&](const PendingRead& other) {
        return has_common_page(other) && other.unique > unique;
      }))
    co_return make_error(ECANCELED, kRepetitionMessage);
  for (auto other = state->reads.begin(); other != state->reads.end();) {
    PendingRead& earlier = *other++;
    if (has_common_page(earlier)) state->finish_read(earlier, make_error(ECANCELED, kRepetitionMessage));
  }
  PendingRead pending;
  pending.node_id = node_id;
  pending.unique = unique;
  pending.range = range;
  pending.start_time = environment_.runtime.get_time();
  state->reads.push_back(pending);
  state->node_ids.insert(node_id);
  state->changed.notify_all();

  while (!pending.result) {
    if (const Invalidation* const invalidation = state->find_invalidation(range)) {
      // The kernel repeats a failed READ, so the timeout counts from the start of the invalidation.
      const TimePoint deadline = std::max(invalidation->start_time + environment_.config.operation_timeout,
                                          pending.start_time + kStalledReadDuration);
      if (environment_.runtime.get_time() < deadline) {
        co_await state->changed.wait_until(deadline);
      } else {
        state->finish_read(pending, make_error(EIO, "an invalidation has exceeded operation_timeout"));
      }
      continue;
    }
    TaskGroup attempt(environment_.runtime);
    pending.is_running = true;
    attempt.spawn(run_read(*state, pending, read));
    // `read` may wait for a correction of the kernel's size, which has no timeout.
    const TimePoint deadline = std::max(pending.start_time + environment_.config.operation_timeout,
                                        environment_.runtime.get_time() + kStalledReadDuration);
    while (pending.is_running) {
      if (!co_await state->changed.wait_until(deadline) && pending.is_running)
        state->finish_read(pending, make_error(EIO, "the READ has exceeded operation_timeout"));
    }
  }
  co_return *std::move(pending.result);
}

Task<> PageCacheTracker::run_read(InodeState& state, PendingRead& pending, const ReadFunction& read) {
  Result<BufferList> result = co_await read();
  if (!pending.is_running) co_return;
  if (result.ok()) {
    state.cached.insert(pending.range);
    state.padding.insert({pending.range.begin + get_total_size(*result), pending.range.end});
  }
  if (state.cached.get_range_count() > kMaxCachedRangeCount) state.cached.insert({0, state.cached.get_end()});
  state.finish_read(pending, std::move(result));
}

bool PageCacheTracker::has_pending_reads(InodeId inode) const {
  const auto state = states_.find(inode);
  return state != states_.end() && !state->second.reads.empty();
}

bool PageCacheTracker::has_pending_read_at(InodeId inode, NodeId node_id, uint64_t offset) const {
  const auto state = states_.find(inode);
  return state != states_.end() && std::ranges::any_of(state->second.reads, [&](const PendingRead& read) {
           return read.node_id == node_id && read.range.begin == offset;
         });
}

void PageCacheTracker::restart_reads(InodeId inode) {
  const StateReference state = acquire_state(inode);
  for (PendingRead& read : state->reads) read.is_running = false;
  state->changed.notify_all();
}

void PageCacheTracker::limit_stalled_reads(InodeId inode, TimePoint deadline,
                                           std::shared_ptr<Event> write_finished) {
  if (states_.contains(inode)) tasks_.spawn(fail_stalled_reads(inode, deadline, std::move(write_finished)));
}

// The kernel repeats a failed READ, and the reader may lock the page again before the writer does.
Task<> PageCacheTracker::fail_stalled_reads(InodeId inode, TimePoint deadline,
                                            std::shared_ptr<Event> write_finished) {
  for (TimePoint time = deadline; time < deadline + 2 * kMaxGracePeriod; time += kStalledReadDuration / 4) {
    co_await environment_.runtime.sleep_until(time);
    if (write_finished->is_set()) co_return;
    fail_reads(inode, 0, time - kStalledReadDuration);
  }
}

void PageCacheTracker::fail_reads(InodeId inode, uint64_t length, TimePoint max_start_time) {
  const StateReference state = acquire_state(inode);
  for (auto entry = state->reads.begin(); entry != state->reads.end();) {
    PendingRead& read = *entry++;
    if (read.range.get_length() <= length || read.start_time > max_start_time) continue;
    environment_.count_event("blocking_page_read_count");
    state->finish_read(read, make_error(EIO, "the READ blocks a notification or a write"));
  }
}

std::shared_ptr<Event> PageCacheTracker::start_notification(InodeId inode, Notification notification) {
  auto finished = std::make_shared<Event>();
  StateReference state = acquire_state(inode);
  ++state->notification_count;
  tasks_.spawn(send_notification(std::move(state), std::move(notification), finished));
  return finished;
}

size_t PageCacheTracker::count_notifications(InodeId inode) const {
  const auto state = states_.find(inode);
  return state == states_.end() ? 0 : state->second.notification_count;
}

Task<> PageCacheTracker::send_notification(StateReference state, Notification notification,
                                           std::shared_ptr<Event> finished) {
  co_await notify_(std::move(notification));
  --state->notification_count;
  finished->set();
  state->changed.notify_all();
}

void PageCacheTracker::forget_pages(InodeId inode) {
  if (!states_.contains(inode)) return;
  const StateReference state = acquire_state(inode);
  state->cached = state->padding = {};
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

}  // namespace gyrefs::fuse
