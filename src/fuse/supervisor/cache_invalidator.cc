#include "fuse/supervisor/cache_invalidator.h"

#include <pthread.h>
#include <sched.h>
#include <unistd.h>

#include <thread>

#include "fuse/cache/cached_size.h"
#include "fuse/cache/splice_barrier.h"
#include "fuse/channel/device.h"

namespace gyrefs::fuse {
namespace {

constexpr size_t kMaxInvalidationThreadCount = 16;
constexpr uint64_t kMinStepSize = 4 * kMiB;
// A file with a few pages at a high offset has one step for this many cached bytes.
constexpr uint64_t kMinCachedSizePerStep = 64 * kKiB;

struct InvalidationStep {
  uint64_t node_id = 0;
  Range range;
};

std::vector<InvalidationStep> list_invalidation_steps(const std::vector<RegisteredNode>& nodes) {
  std::vector<InvalidationStep> steps;
  for (const RegisteredNode& node : nodes) {
    const uint64_t max_step_count = node.cached_size / kMinCachedSizePerStep + 1;
    const uint64_t step_size = (node.cached_end / max_step_count / kMinStepSize + 1) * kMinStepSize;
    uint64_t begin = 0;
    for (; begin + step_size < node.cached_end; begin += step_size)
      steps.push_back({node.id, {begin, begin + step_size}});
    steps.push_back({node.id, {begin, kInfinity}});
  }
  return steps;
}

}  // namespace

// The work of one thread: steps, or markers.
struct CacheInvalidator::Pass {
  // Returns false if the thread has not run since the previous call.
  bool has_used_cpu_time() {
    timespec time{};
    if (!has_cpu_clock || clock_gettime(cpu_clock, &time) != 0) return true;
    const Duration total = std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
    return std::exchange(cpu_time, total) != total;
  }

  std::vector<Range> list_outdated_ranges(const InvalidationStep& step) const {
    const auto omitted = omitted_ranges.find(step.node_id);
    return omitted != omitted_ranges.end() ? omitted->second.get_gaps(step.range) : std::vector{step.range};
  }
  void write_marker(int descriptor, SharedState& state, uint64_t node_id) const {
    if (is_cancelled || !state.try_begin_marker_write()) return;
    write_notification(descriptor, {.node_id = node_id, .minimum_size = kSizeMarker}, is_cancelled);
    state.count_marker_step();
  }
  void write_markers(int descriptor, SharedState& state);

  std::shared_ptr<std::vector<InvalidationStep>> steps = std::make_shared<std::vector<InvalidationStep>>();
  std::vector<RegisteredNode> unmarked_nodes;
  // By node id.
  std::map<uint64_t, RangeSet> omitted_ranges;
  bool has_thread = false;
  Duration cpu_time{};

  // Written by the thread.
  clockid_t cpu_clock = 0;
  std::atomic<bool> has_cpu_clock = false;
  std::atomic<size_t> finished_step_count = 0;
  std::atomic<bool> has_ended = false;
  // Read by the thread.
  std::atomic<bool> is_cancelled = false;
};

// A thread that gets no processor delays only the markers of the files that it has open.
void CacheInvalidator::Pass::write_markers(int descriptor, SharedState& state) {
  std::set<InodeId> inodes;
  std::erase_if(unmarked_nodes, [&](const RegisteredNode& node) {
    if (node.short_page_inode != 0) inodes.insert(node.short_page_inode);
    if (node.short_page_inode == 0) write_marker(descriptor, state, node.id);
    return node.short_page_inode == 0;
  });
  const CallerThread observer(getpid(), is_cancelled);
  Result<SpliceReaders> readers = make_error(EAGAIN);
  for (; !unmarked_nodes.empty() && !is_cancelled; std::this_thread::sleep_for(kPollInterval)) {
    if (!readers.ok()) readers = find_splice_readers(inodes, observer);
    if (!readers.ok()) continue;
    for (auto entry = readers->begin(); entry != readers->end();)
      entry = entry->second.has_left_section(observer) ? readers->erase(entry) : std::next(entry);
    std::erase_if(unmarked_nodes, [&](const RegisteredNode& node) {
      if (readers->contains(node.short_page_inode)) return false;
      write_marker(descriptor, state, node.id);
      return true;
    });
  }
}

size_t CacheInvalidator::get_max_thread_count() {
  cpu_set_t processors;
  // The call fails if the machine has more processors than the set.
  if (sched_getaffinity(0, sizeof(processors), &processors) != 0) return kMaxInvalidationThreadCount;
  return std::min<size_t>(CPU_COUNT(&processors), kMaxInvalidationThreadCount);
}

void CacheInvalidator::start() {
  cancel();
  state_->clear_entry_timeouts();
  for (const uint64_t node_id : state_->list_nodes_with_attributes())
    write_attribute_invalidation(device_, node_id);
  state_->count_marker_step();
  unmarked_nodes_ = state_->list_nodes();
  uint64_t cached_size = 0;
  for (const RegisteredNode& node : unmarked_nodes_) cached_size += node.cached_size;
  const size_t pass_count = std::min<size_t>(cached_size / kMinStepSize + 1, get_max_thread_count());
  size_t step_count = 0;
  for (const InvalidationStep& step : list_invalidation_steps(unmarked_nodes_)) {
    if (passes_.size() < pass_count) passes_.push_back(std::make_shared<Pass>());
    passes_[step_count++ % pass_count]->steps->push_back(step);
  }
}

void CacheInvalidator::cancel() {
  std::erase_if(cancelled_passes_, [](const auto& pass) { return pass->has_ended.load(); });
  for (const std::shared_ptr<Pass>& pass : std::exchange(passes_, {})) cancel_pass(pass);
  unmarked_nodes_.clear();
  blocking_poll_counts_.clear();
  has_started_ = false;
}

void CacheInvalidator::cancel_pass(const std::shared_ptr<Pass>& pass) {
  pass->is_cancelled = true;
  if (pass->has_thread) cancelled_passes_.push_back(pass);
}

bool CacheInvalidator::is_idle() {
  return passes_.empty() &&
         std::ranges::all_of(cancelled_passes_, [](const auto& pass) { return pass->has_ended.load(); });
}

bool CacheInvalidator::try_to_start_thread(const std::shared_ptr<Pass>& pass,
                                           const std::vector<PageRead>& reads) {
  pass->omitted_ranges.clear();
  for (const PageRead& read : reads) {
    if (read.awaits_lease_check) pass->omitted_ranges[read.node_id].insert(read.range);
  }
  try {
    std::thread(run_pass, device_, state_, pass).detach();
    pass->has_thread = true;
  } catch (const std::system_error&) {
    // The machine is out of threads. The next call of advance tries again.
    return false;
  }
  return true;
}

void CacheInvalidator::run_pass(int device, const std::shared_ptr<SharedState>& state,
                                const std::shared_ptr<Pass>& pass) {
  isolate_thread(device);
  pass->has_cpu_clock = pthread_getcpuclockid(pthread_self(), &pass->cpu_clock) == 0;
  for (const InvalidationStep& step : std::span(*pass->steps).subspan(pass->finished_step_count)) {
    write_notification(device, {.node_id = step.node_id, .outdated_ranges = pass->list_outdated_ranges(step)},
                       pass->is_cancelled);
    if (pass->is_cancelled) break;
    ++pass->finished_step_count;
  }
  pass->write_markers(device, *state);
  pass->has_ended = true;
}

// Replaces `pass` if its step has a READ that it does not omit.
void CacheInvalidator::unblock_pass(std::shared_ptr<Pass>& pass, const std::vector<PageRead>& reads) {
  const size_t index = pass->finished_step_count;
  if (index == pass->steps->size()) return;
  const InvalidationStep& step = (*pass->steps)[index];
  const std::vector<Range> ranges = pass->list_outdated_ranges(step);
  bool has_new_read = false;
  for (const PageRead& read : reads) {
    if (read.node_id != step.node_id) continue;
    // A read-ahead can lock further pages for its next READ. The kernel ignores its failure, and reads single
    // pages, which are omitted.
    if (read.awaits_lease_check && read.range.get_length() > static_cast<uint64_t>(getpagesize())) {
      write_reply(device_, read.unique, make_error(EIO)).IgnoreError();
      continue;
    }
    if (std::ranges::none_of(ranges, [&](Range range) { return range.overlaps(read.range); })) continue;
    has_new_read |= read.awaits_lease_check;
    if (!read.awaits_lease_check && ++blocking_poll_counts_[read.unique] >= kMaxBlockingPollCount)
      write_reply(device_, read.unique, make_error(EIO)).IgnoreError();
  }
  if (!has_new_read) return;
  const auto successor = std::make_shared<Pass>();
  successor->steps = pass->steps;
  successor->finished_step_count = index;
  cancel_pass(std::exchange(pass, successor));
  try_to_start_thread(pass, reads);
}

CacheInvalidator::Progress CacheInvalidator::advance(TimePoint now) {
  if (passes_.empty()) return Progress::kFinished;
  if (!has_started_) {
    // This time precedes the end of the last lease, unless the node has given that up or has died.
    if (now < state_->get_earliest_marker_time()) return Progress::kRunning;
    // The daemon may have stopped before that reply. Otherwise the kernel refuses this one.
    if (const uint64_t unique = state_->get_last_seek(); unique != 0)
      write_reply(device_, unique, make_error(EIO)).IgnoreError();
    has_started_ = true;
  }
  std::erase_if(passes_, [](const auto& pass) { return pass->has_ended.load(); });
  if (passes_.empty() && unmarked_nodes_.empty()) return Progress::kFinished;
  if (passes_.empty())
    passes_.emplace_back(std::make_shared<Pass>())->unmarked_nodes = std::exchange(unmarked_nodes_, {});

  Progress progress = Progress::kRunning;
  std::optional<std::vector<PageRead>> reads;
  for (std::shared_ptr<Pass>& pass : passes_) {
    if (pass->has_thread && (pass->steps->empty() || pass->has_used_cpu_time())) continue;
    if (!reads) reads = state_->list_page_reads();
    if (pass->has_thread) {
      unblock_pass(pass, *reads);
      progress = Progress::kBlocked;
    } else if (!try_to_start_thread(pass, *reads)) {
      progress = Progress::kBlocked;
    }
  }
  return progress;
}

}  // namespace gyrefs::fuse
