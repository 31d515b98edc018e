#include "fuse/supervisor/cache_invalidator.h"

#include <pthread.h>
#include <unistd.h>

#include <thread>

#include "fuse/cache/cached_size.h"
#include "fuse/cache/splice_barrier.h"
#include "fuse/channel/device.h"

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

  RangeSet get_omitted_ranges(uint64_t node_id) const {
    return omitted_ranges.contains(node_id) ? omitted_ranges.at(node_id) : RangeSet();
  }
  void write_marker(int descriptor, SharedState& state, uint64_t node_id) const {
    if (is_cancelled || !state.try_begin_marker_write()) return;
    write_notification(descriptor, {.node_id = node_id, .minimum_size = kSizeMarker}, is_cancelled);
    state.count_marker_step();
  }
  void mark_nodes_with_short_pages(int descriptor, SharedState& state) const;

  std::vector<RegisteredNode> nodes;
  // By node id.
  std::map<uint64_t, RangeSet> omitted_ranges;
  bool has_thread = false;
  Duration cpu_time{};

  // Written by the thread.
  clockid_t cpu_clock = 0;
  std::atomic<bool> has_cpu_clock = false;
  std::atomic<size_t> invalidated_node_count = 0;
  std::atomic<bool> has_ended = false;
  // Read by the thread.
  std::atomic<bool> is_cancelled = false;
};

// A thread that gets no processor delays only the markers of the files that it has open.
void CacheInvalidator::Pass::mark_nodes_with_short_pages(int descriptor, SharedState& state) const {
  std::vector<RegisteredNode> unmarked_nodes = nodes;
  std::erase_if(unmarked_nodes, [](const RegisteredNode& node) { return node.short_page_inode == 0; });
  std::set<InodeId> inodes;
  for (const RegisteredNode& node : unmarked_nodes) inodes.insert(node.short_page_inode);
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

void CacheInvalidator::start(TimePoint now, Duration margin) {
  failure_time_ = std::max(now, state_->get_earliest_marker_time()) + margin / 2;
  guaranteed_omission_count_ = std::min(kGuaranteedOmissionCount, margin / 4 / kPollInterval);
  state_->clear_entry_timeouts();
  for (const uint64_t node_id : state_->list_nodes_with_attributes())
    write_attribute_invalidation(device_, node_id);
  state_->count_marker_step();
  start_pass(state_->list_nodes(), 0);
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

void CacheInvalidator::start_pass(std::vector<RegisteredNode> nodes, size_t invalidated_node_count) {
  cancel();
  if (nodes.empty()) return;
  pass_ = std::make_shared<Pass>();
  pass_->nodes = std::move(nodes);
  pass_->invalidated_node_count = invalidated_node_count;
  for (const PageRead& read : state_->list_page_reads()) {
    if (read.awaits_lease_check) pass_->omitted_ranges[read.node_id].insert(read.range);
  }
}

void CacheInvalidator::run_pass(int device, const std::shared_ptr<SharedState>& state,
                                const std::shared_ptr<Pass>& pass) {
  isolate_thread(device);
  pass->has_cpu_clock = pthread_getcpuclockid(pthread_self(), &pass->cpu_clock) == 0;
  for (const auto& [node_id, short_page_inode] :
       std::span(pass->nodes).subspan(pass->invalidated_node_count)) {
    const std::vector<Range> ranges = pass->get_omitted_ranges(node_id).get_gaps(kWholeRange);
    write_notification(device, {.node_id = node_id, .outdated_ranges = ranges}, pass->is_cancelled);
    if (pass->is_cancelled) break;
    if (short_page_inode == 0) pass->write_marker(device, *state, node_id);
    ++pass->invalidated_node_count;
  }
  pass->mark_nodes_with_short_pages(device, *state);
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
  if (pass_->has_ended) {
    cancel();
    return Progress::kFinished;
  }
  const size_t index = pass_->invalidated_node_count;
  if (index == pass_->nodes.size() || pass_->has_used_cpu_time()) return Progress::kRunning;

  const uint64_t node_id = pass_->nodes[index].id;
  const RangeSet omitted = pass_->get_omitted_ranges(node_id);
  const bool is_late = --guaranteed_omission_count_ < 0 && now >= failure_time_;
  const bool may_omit_reads = !is_late && cancelled_passes_.size() < kMaxBlockedThreadCount;
  bool has_new_read = false;
  for (const PageRead& read : state_->list_page_reads()) {
    if (read.node_id != node_id) continue;
    if (may_omit_reads && read.awaits_lease_check) {
      has_new_read |= !omitted.contains(read.range);
    } else {
      write_reply(device_, read.unique, make_error(EIO)).IgnoreError();
    }
  }
  if (has_new_read) start_pass(pass_->nodes, index);
  return Progress::kBlocked;
}

}  // namespace gyrefs::fuse
