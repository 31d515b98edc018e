#include "fuse/supervisor/cache_invalidator.h"

#include <pthread.h>

#include <thread>

#include "fuse/cached_size.h"
#include "fuse/device.h"
#include "fuse/notifications.h"

namespace gyrefs::fuse {
namespace {

constexpr size_t kMaxBlockedThreadCount = 32;
// Covers reading the kernel's queue, and the passes that omit its READs. Each takes one kPollInterval.
constexpr int64_t kGuaranteedOmissionCount = 16;

}  // namespace

// The work of one thread.
struct CacheInvalidator::Pass {
  // Returns false if the thread has not run since the previous call.
  bool has_used_cpu_time() {
    timespec time{};
    if (!has_cpu_clock || clock_gettime(cpu_clock, &time) != 0) return true;
    const Duration total = std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
    return std::exchange(cpu_time, total) != total;
  }

  std::vector<uint64_t> node_ids;
  // By node id.
  std::map<uint64_t, RangeSet> omitted_ranges;
  bool has_thread = false;
  Duration cpu_time{};

  // Written by the thread.
  clockid_t cpu_clock = 0;
  std::atomic<bool> has_cpu_clock = false;
  std::atomic<size_t> finished_node_count = 0;
  std::atomic<bool> has_ended = false;
  // Read by the thread.
  std::atomic<bool> is_cancelled = false;
};

void CacheInvalidator::start(TimePoint now, Duration margin) {
  failure_time_ = std::max(now, state_->get_earliest_marker_time()) + margin / 2;
  guaranteed_omission_count_ = std::min(kGuaranteedOmissionCount, margin / 4 / kPollInterval);
  state_->count_marker_step();
  start_pass(state_->list_nodes());
}

void CacheInvalidator::cancel() {
  std::erase_if(cancelled_passes_, [](const auto& pass) { return pass->has_ended.load(); });
  if (pass_ == nullptr) return;
  pass_->is_cancelled = true;
  if (pass_->has_thread) cancelled_passes_.push_back(pass_);
  pass_.reset();
}

bool CacheInvalidator::is_idle() {
  return pass_ == nullptr &&
         std::ranges::all_of(cancelled_passes_, [](const auto& pass) { return pass->has_ended.load(); });
}

void CacheInvalidator::start_pass(std::vector<uint64_t> node_ids) {
  cancel();
  if (node_ids.empty()) return;
  pass_ = std::make_shared<Pass>();
  pass_->node_ids = std::move(node_ids);
  for (const PageRead& read : state_->list_page_reads()) {
    if (read.awaits_lease_check) pass_->omitted_ranges[read.node_id].insert(read.range);
  }
}

void CacheInvalidator::run_pass(int device, const std::shared_ptr<SharedState>& state,
                                const std::shared_ptr<Pass>& pass) {
  // A thread that has no clone must invalidate all the same.
  const int descriptor = isolate_thread(device).value_or(device);
  pass->has_cpu_clock = pthread_getcpuclockid(pthread_self(), &pass->cpu_clock) == 0;
  for (const uint64_t node_id : pass->node_ids) {
    const auto omitted = pass->omitted_ranges.find(node_id);
    const bool is_whole = omitted == pass->omitted_ranges.end();
    for (const Range range : is_whole ? std::vector{kWholeRange} : omitted->second.get_gaps(kWholeRange)) {
      if (!pass->is_cancelled) write_invalidation(descriptor, node_id, range);
    }
    if (pass->is_cancelled) break;
    if (state->try_begin_marker_write()) write_minimum_size(descriptor, node_id, kSizeMarker);
    state->count_marker_step();
    ++pass->finished_node_count;
  }
  pass->has_ended = true;
}

CacheInvalidator::Progress CacheInvalidator::advance(TimePoint now) {
  if (pass_ == nullptr) return Progress::kFinished;
  if (!pass_->has_thread) {
    // This time precedes the end of the last lease, unless the node has given that up or has died.
    if (now < state_->get_earliest_marker_time()) return Progress::kRunning;
    // The daemon may have stopped before that reply. Otherwise the kernel refuses this one.
    if (const uint64_t unique = state_->get_last_seek(); unique != 0)
      write_reply(device_, unique, make_error(EIO)).IgnoreError();
    try {
      std::thread(run_pass, device_, state_, pass_).detach();
      pass_->has_thread = true;
    } catch (const std::system_error&) {
      // The machine is out of threads. The next call tries again.
      return Progress::kBlocked;
    }
  }
  const size_t index = pass_->finished_node_count;
  if (index == pass_->node_ids.size()) {
    cancel();
    return Progress::kFinished;
  }
  if (pass_->has_used_cpu_time()) return Progress::kRunning;

  const uint64_t node_id = pass_->node_ids[index];
  const auto omitted = pass_->omitted_ranges.find(node_id);
  const bool is_late = --guaranteed_omission_count_ < 0 && now >= failure_time_;
  const bool may_omit_reads = !is_late && cancelled_passes_.size() < kMaxBlockedThreadCount;
  bool has_new_read = false;
  for (const PageRead& read : state_->list_page_reads()) {
    if (read.node_id != node_id) continue;
    if (may_omit_reads && read.awaits_lease_check) {
      has_new_read |= omitted == pass_->omitted_ranges.end() || !omitted->second.contains(read.range);
    } else {
      write_reply(device_, read.unique, make_error(EIO)).IgnoreError();
    }
  }
  if (has_new_read)
    start_pass({pass_->node_ids.begin() + static_cast<ptrdiff_t>(index), pass_->node_ids.end()});
  return Progress::kBlocked;
}

}  // namespace gyrefs::fuse
