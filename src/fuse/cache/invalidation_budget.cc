#include "fuse/cache/invalidation_budget.h"

#include <unistd.h>

#include "base/timeouts.h"

namespace gyrefs::fuse {
namespace {

// The time to free a page, and that of one thread to remove it from the page table of one process. Both are
// above those measured on an overloaded machine (journal/invalidation-time.md).
constexpr Duration kPageReleaseTime = 1500ns;
constexpr Duration kPageUnmapTime = 200ns;
// The mappings of a smaller page cache are not counted.
constexpr uint64_t kMinScannedCacheSize = 16 * kMiB;
constexpr Duration kMonitorInterval = 250ms;
// The pause after a scan is at least this multiple of its duration.
constexpr int kScanPauseFactor = 20;
// READs of the range wait for its eviction.
constexpr uint64_t kEvictionSize = 16 * kMiB;

}  // namespace

InvalidationBudget::InvalidationBudget(const Environment& environment, NodeTable& nodes,
                                       PageCacheInterface& kernel, EvictFunction evict)
    : environment_(environment),
      nodes_(nodes),
      kernel_(kernel),
      evict_(std::move(evict)),
      base_time_(LeaseTiming(environment.config).cache_margin / 2),
      max_requested_time_(std::min(kMaxInvalidationTime, 4 * environment.config.lease_duration)),
      thread_count_(kernel.count_invalidation_threads()) {}

Duration InvalidationBudget::estimate_invalidation_time() const {
  const uint64_t mapped_size =
      std::max(mappable_size_, std::min(mappings_.mapped_size, mappings_.max_mapping_count * cached_size_));
  const auto count_pages = [](uint64_t size) { return static_cast<int64_t>(size / getpagesize()); };
  // The threads share locks, and two processors can share a core.
  const auto speedup = static_cast<int64_t>(std::max<size_t>(thread_count_ / 2, 1));
  return count_pages(cached_size_) * kPageReleaseTime + count_pages(mapped_size) * kPageUnmapTime / speedup;
}

Task<Status> InvalidationBudget::wait_for_capacity(TimePoint deadline) {
  while (estimate_invalidation_time() > base_time_ + granted_time_ && GYREFS_GUARD(invalidation_budget)) {
    environment_.count_event("page_read_budget_wait_count");
    if (!co_await capacity_changed_.wait_until(deadline))
      co_return make_error(EIO, "the leader has not granted the invalidation time for the page cache");
  }
  co_return Status();
}

void InvalidationBudget::record_pages(const KernelNode& node, Range range) {
  CachedFile& file = files_[node.id];
  file.inode = node.attributes.inode;
  file.ranges.insert(range);
  update_sizes(file, node.reader_count);
  kernel_.record_cached_pages(node.id, file.cached_size, file.ranges.get_end());
  has_unscanned_pages_ = true;
  update_request();
  if (!std::exchange(is_monitoring_, true)) environment_.tasks->spawn(monitor_files());
  if (cached_size_ >= kMinScannedCacheSize && !std::exchange(is_scanning_, true))
    environment_.tasks->spawn(scan_mappings());
}

void InvalidationBudget::forget_all_pages() {
  files_.clear();
  cached_size_ = mappable_size_ = 0;
  update_request();
}

Task<Duration> InvalidationBudget::wait_for_requested_time(Duration previous_time) {
  while (requested_time_ == previous_time) co_await request_changed_.wait();
  co_return requested_time_;
}

void InvalidationBudget::set_granted_time(Duration time) {
  if (std::exchange(granted_time_, time) < time) capacity_changed_.notify_all();
}

void InvalidationBudget::update_sizes(CachedFile& file, size_t reader_count) {
  cached_size_ -= std::exchange(file.cached_size, file.ranges.get_total_length());
  cached_size_ += file.cached_size;
  mappable_size_ -= std::exchange(file.mappable_size, file.cached_size * reader_count);
  mappable_size_ += file.mappable_size;
}

// Each change costs a commit of the cluster record, and the request precedes the need.
void InvalidationBudget::update_request() {
  const Duration estimate = estimate_invalidation_time();
  const Duration limit = base_time_ + requested_time_;
  if (estimate > limit * 3 / 4 || estimate < limit / 4) {
    const Duration time = std::clamp(2 * estimate - base_time_, Duration::zero(), max_requested_time_);
    if (std::exchange(requested_time_, time) != time) request_changed_.notify_all();
  }
  if (estimate <= base_time_ + granted_time_) capacity_changed_.notify_all();
  if (needs_eviction() && !std::exchange(is_evicting_, true)) environment_.tasks->spawn(evict_pages());
}

bool InvalidationBudget::needs_eviction() const {
  return estimate_invalidation_time() > (base_time_ + max_requested_time_) * 7 / 8;
}

// The supervisor ignores a node id without a reader, and the next open drops its pages.
Task<> InvalidationBudget::monitor_files() {
  while (!files_.empty()) {
    co_await environment_.runtime.sleep_for(kMonitorInterval);
    for (auto entry = files_.begin(); entry != files_.end();) {
      const NodeReference node = nodes_.find_node(entry->first);
      const size_t reader_count = node != nullptr ? node->reader_count : 0;
      if (reader_count == 0) entry->second.ranges = {};
      update_sizes(entry->second, reader_count);
      entry = entry->second.ranges.is_empty() ? files_.erase(entry) : std::next(entry);
    }
    update_request();
  }
  is_monitoring_ = false;
}

Task<> InvalidationBudget::scan_mappings() {
  Runtime& runtime = environment_.runtime;
  while (cached_size_ >= kMinScannedCacheSize) {
    const TimePoint start_time = runtime.get_time();
    // A process that has mapped a file since the last scan has dropped its pages, or has its own handle.
    MappingScan previous = std::exchange(has_unscanned_pages_, false) ? MappingScan() : mappings_;
    if (Result<MappingScan> scan = co_await kernel_.scan_mappings(std::move(previous)); scan.ok()) {
      mappings_ = *std::move(scan);
    } else {
      has_unscanned_pages_ = true;
    }
    update_request();
    co_await runtime.sleep_for(
        std::clamp<Duration>(kScanPauseFactor * (runtime.get_time() - start_time), 2 * kMonitorInterval, 5s));
  }
  mappings_ = {};
  is_scanning_ = false;
}

// Goes through the most expensive file in ascending order, as a sequential reader has done.
Task<> InvalidationBudget::evict_pages() {
  while (needs_eviction()) {
    auto& [id, file] = *std::ranges::max_element(
        files_, {}, [](const auto& entry) { return entry.second.cached_size + entry.second.mappable_size; });
    if (file.next_eviction_offset >= file.ranges.get_end()) file.next_eviction_offset = 0;
    const uint64_t begin = std::max(file.ranges.find_next_range(file.next_eviction_offset).value().begin,
                                    file.next_eviction_offset);
    const Range range{begin, begin + kEvictionSize};
    const NodeId node_id = id;
    file.next_eviction_offset = range.end;
    environment_.count_event("page_eviction_count");
    // No READ of the range ends between the invalidation and the erasure.
    co_await evict_(file.inode, range);
    if (const auto entry = files_.find(node_id); entry != files_.end()) {
      const NodeReference node = nodes_.find_node(node_id);
      entry->second.ranges.erase(range);
      update_sizes(entry->second, node != nullptr ? node->reader_count : 0);
    }
    update_request();
  }
  is_evicting_ = false;
}

}  // namespace gyrefs::fuse
