#pragma once

#include <functional>
#include <map>

#include "base/range_set.h"
#include "fuse/cache/mapping_scan.h"
#include "fuse/node_table.h"
#include "runtime/environment.h"

namespace gyrefs::fuse {

// What InvalidationBudget needs of the machine. The defaults describe one processor without mappings.
class PageCacheInterface {
 public:
  virtual ~PageCacheInterface() = default;

  virtual size_t count_invalidation_threads() const { return 1; }
  // As in SharedState.
  virtual void record_cached_pages(NodeId /*id*/, uint64_t /*size*/, uint64_t /*end*/) {}
  // As in scan_process_mappings.
  virtual Task<Result<MappingScan>> scan_mappings(MappingScan previous) { co_return previous; }
};

// Keeps the kernel's page cache so small that the supervisor can drop it before the leader moves this node's
// tokens. It estimates the duration of that invalidation, requests that time from the leader, delays READs
// until it is granted, and evicts pages near the maximum. See docs/internals/supervisor.md.
class InvalidationBudget {
 public:
  // Drops the pages of a range of an inode.
  using EvictFunction = std::function<Task<>(InodeId, Range)>;

  // The background work runs in environment.tasks.
  InvalidationBudget(const Environment& environment, NodeTable& nodes, PageCacheInterface& kernel,
                     EvictFunction evict);

  // Precedes a READ that fills pages. Fails with EIO at `deadline`.
  Task<Status> wait_for_capacity(TimePoint deadline);
  // Precedes the reply to that READ.
  void record_pages(const KernelNode& node, Range range);
  // Follows an invalidation of all node ids.
  void forget_all_pages();
  Duration estimate_invalidation_time() const;

  // As in cluster::LeaseListener.
  Task<Duration> wait_for_requested_time(Duration previous_time);
  void set_granted_time(Duration time);
  Duration get_granted_time() const { return granted_time_; }

 private:
  struct CachedFile {
    InodeId inode = 0;
    // A superset of the pages, because the kernel reports no eviction.
    RangeSet ranges;
    // The size of `ranges`, and that size times the readable handles, each of which may be mapped.
    uint64_t cached_size = 0;
    uint64_t mappable_size = 0;
    uint64_t next_eviction_offset = 0;
  };

  // Updates the sizes of `file`, and their totals.
  void update_sizes(CachedFile& file, size_t reader_count);
  void update_request();
  bool needs_eviction() const;
  Task<> monitor_files();
  Task<> scan_mappings();
  Task<> evict_pages();

  Environment environment_;
  NodeTable& nodes_;
  PageCacheInterface& kernel_;
  const EvictFunction evict_;
  // The part of LeaseTiming::cache_margin for the pages, which needs no grant.
  const Duration base_time_;
  const Duration max_requested_time_;
  const size_t thread_count_;

  std::map<NodeId, CachedFile> files_;
  uint64_t cached_size_ = 0;
  uint64_t mappable_size_ = 0;
  MappingScan mappings_;
  bool has_unscanned_pages_ = false;
  Duration requested_time_{};
  Duration granted_time_{};
  bool is_monitoring_ = false;
  bool is_scanning_ = false;
  bool is_evicting_ = false;
  Condition request_changed_;
  Condition capacity_changed_;
  const GaugeRegistration gauges_ = environment_.metrics.register_gauges(
      [this](GaugeList& gauges) { gauges.add("invalidation_time_seconds", granted_time_); });
};

}  // namespace gyrefs::fuse
