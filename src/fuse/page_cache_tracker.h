#pragma once

#include <functional>
#include <map>
#include <set>
#include <vector>

#include "base/range_set.h"
#include "fs/file_system.h"
#include "fuse/node_table.h"
#include "runtime/environment.h"

namespace gyrefs::fuse {

// Changes to the kernel's cache of one node id.
struct Notification {
  NodeId node_id = 0;
  std::vector<Range> outdated_ranges;
  // The cached size is raised to this value.
  uint64_t minimum_size = 0;
};

// Keeps the kernel's page cache coherent. Only sendfile, splice, private mappings and exec fill it.
//
// A notification waits for the pages that a READ has locked, and that READ may wait for the token whose
// revocation sent the notification. Such a READ is settled: it is answered without a token, and its pages are
// invalidated in turn. Other READs of the inode are delayed until the invalidation has ended.
class PageCacheTracker {
 public:
  using NotifyFunction = std::function<Task<>(Notification)>;
  using ReadFunction = std::function<Task<Result<BufferList>>(bool use_token)>;

  PageCacheTracker(const Environment& environment, NotifyFunction notify);

  // As in KernelCacheListener, for every node id of `inode`.
  Task<> invalidate_pages(InodeId inode, Range range);

  // Serves a READ that fills the pages of `range`.
  Task<Result<BufferList>> read_pages(InodeId inode, NodeId node_id, Range range, ReadFunction read);
  // Returns once the kernel's cached size is at least `size`.
  Task<> raise_cached_size(InodeId inode, NodeId node_id, uint64_t size);
  // Runs `operation`, which may wait for locked pages of `inode` as a notification does.
  Task<> run_page_operation(InodeId inode, Task<> operation);
  // For the last close of `inode`: the next open drops its pages.
  void forget_pages(InodeId inode);
  // Waits until no call and no notification is in progress.
  Task<> wait_until_idle();

 private:
  struct PendingRead : ListHook {
    Range range;
    bool is_settling = false;
  };

  struct InodeState {
    bool has_outdated_pages() const { return is_invalidating || !outdated.is_empty(); }
    void settle_reads(Range range);

    // A superset of the pages that the kernel holds, apart from those of `reads` and `outdated`.
    RangeSet cached;
    // The ids that may have pages.
    std::set<NodeId> node_ids;
    // What the next notifications will carry.
    RangeSet outdated;
    std::map<NodeId, uint64_t> minimum_sizes;
    IntrusiveList<PendingRead> reads;

    bool has_notification_task = false;
    // The notification in progress has outdated ranges.
    bool is_invalidating = false;
    uint64_t started_notification_count = 0;
    uint64_t finished_notification_count = 0;
    size_t invalidation_call_count = 0;
    size_t reference_count = 0;
    Condition changed;
  };

  struct ReferenceReleaser {
    void operator()(InodeState* state) const;
    PageCacheTracker* tracker;
    InodeId inode;
  };
  // A state exists while it is referenced or has cached pages.
  using StateReference = std::unique_ptr<InodeState, ReferenceReleaser>;

  StateReference acquire_state(InodeId inode);
  void mark_outdated(InodeId inode, InodeState& state, Range range);
  void start_notifications(InodeId inode, InodeState& state);
  Task<> run_notifications(InodeId inode, StateReference state);
  Task<> settle_reads_during(InodeId inode, InodeState& state, Task<> operation);
  Task<> send_notifications(std::map<NodeId, Notification> notifications);

  Environment environment_;
  NotifyFunction notify_;
  std::map<InodeId, InodeState> states_;
  size_t reference_count_ = 0;
  Condition idle_;
  TaskGroup tasks_;
};

}  // namespace gyrefs::fuse
