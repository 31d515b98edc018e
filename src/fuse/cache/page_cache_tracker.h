#pragma once

#include <functional>
#include <map>
#include <set>
#include <vector>

#include "base/range_set.h"
#include "fs/file_system.h"
#include "fuse/channel/device.h"
#include "fuse/node_table.h"
#include "runtime/environment.h"

namespace gyrefs::fuse {

// An invalidation that takes longer may wait for a page that read-ahead has locked for a later READ.
constexpr Duration kReadAheadTimeout = 50ms;

Range round_to_pages(Range range);

// Keeps the kernel's page cache coherent. Only sendfile, splice, private mappings and exec fill it.
//
// A notification blocks on each page that an unanswered READ has locked, and that READ may wait for the token
// whose revocation sent the notification. Such a page has no data yet. So an invalidation omits it, and the
// READ starts again when the invalidation has ended.
class PageCacheTracker {
 public:
  // A notification that blocks must not delay the others.
  using NotifyFunction = std::function<Task<>(Notification)>;
  // May be cancelled, and called again.
  using ReadFunction = std::function<Task<Result<BufferList>>()>;
  // Returns once no thread still uses a page of the inode that it took from the cache before the call.
  using BarrierFunction = std::function<Task<>(InodeId)>;

  PageCacheTracker(const Environment& environment, NotifyFunction notify, BarrierFunction wait_for_readers);

  // As in KernelCacheListener, for every node id of `inode`. The size may rise into `range` afterwards.
  Task<> invalidate_pages(InodeId inode, Range range);
  bool may_have_pages(InodeId inode, Range range) const;
  // The kernel may fill pages of `range` for `node_id` without a READ.
  void record_unrequested_pages(InodeId inode, NodeId node_id, Range range);

  // Serves a READ that fills the pages of `range`. The caller replies without a suspension. Fails with EIO
  // once it has lasted for operation_timeout, and while an invalidation of `range` has. Fails with ECANCELED
  // if an overlapping READ has a higher request id than `unique`.
  Task<Result<BufferList>> read_pages(InodeId inode, NodeId node_id, uint64_t unique, Range range,
                                      ReadFunction read);
  bool has_pending_reads(InodeId inode) const;
  bool has_pending_read_at(InodeId inode, NodeId node_id, uint64_t offset) const;
  // Cancels the ReadFunction of each running READ of `inode`, and calls it again.
  void restart_reads(InodeId inode);
  // Fails the pending READs of `inode` that are longer than `length`, and began by `max_start_time`, with
  // EIO.
  void fail_reads(InodeId inode, uint64_t length, TimePoint max_start_time = TimePoint::max());
  // Fails the stalled READs of `inode` during the grace periods after `deadline`. A write waits for their
  // pages under the inode lock, where neither it nor the calls behind it have a request that could time out.
  // Fails none once `write_finished` is set.
  void limit_stalled_reads(InodeId inode, TimePoint deadline, std::shared_ptr<Event> write_finished);

  // Sends `notification`, even if the caller is cancelled. The event is set once the kernel has finished.
  std::shared_ptr<Event> start_notification(InodeId inode, Notification notification);
  size_t count_notifications(InodeId inode) const;

  // For the last close of `inode`: the next open drops its pages.
  void forget_pages(InodeId inode);
  // Waits until no call and no notification is in progress.
  Task<> wait_until_idle();

 private:
  struct PendingRead : ListHook {
    TimePoint start_time;
    NodeId node_id = 0;
    uint64_t unique = 0;
    Range range;
    // Its ReadFunction is in progress, and has not been overtaken by an invalidation.
    bool is_running = false;
    int restart_count = 0;
    std::optional<Result<BufferList>> result;
  };

  struct Invalidation : ListHook {
    TimePoint start_time;
    Range range;
  };

  struct InodeState {
    // Returns the oldest invalidation that overlaps `range`, or nullptr.
    const Invalidation* find_invalidation(Range range) const;
    // Ends `read` with `result`.
    void finish_read(PendingRead& read, Result<BufferList> result);
    // Returns the parts of `range` in which the kernel may have valid pages for `node_id`.
    std::vector<Range> list_valid_ranges(NodeId node_id, Range range) const;

    // A superset of the pages that have data.
    RangeSet cached;
    // The parts of `cached` that the kernel has filled with zeros, because they were beyond the end of the
    // file.
    RangeSet padding;
    // The ids that may have pages.
    std::set<NodeId> node_ids;
    IntrusiveList<PendingRead> reads;
    IntrusiveList<Invalidation> invalidations;
    size_t notification_count = 0;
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
  static Task<> run_read(InodeState& state, PendingRead& pending, const ReadFunction& read);
  Task<> fail_stalled_reads(InodeId inode, TimePoint deadline, std::shared_ptr<Event> write_finished);
  Task<> stop_reads(InodeState& state, Range range);
  Task<> invalidate_node(InodeId inode, InodeState& state, NodeId node_id, Range range);
  Task<> send_notification(StateReference state, Notification notification, std::shared_ptr<Event> finished);

  Environment environment_;
  NotifyFunction notify_;
  BarrierFunction wait_for_readers_;
  std::map<InodeId, InodeState> states_;
  size_t reference_count_ = 0;
  Condition idle_;
  TaskGroup tasks_;
};

}  // namespace gyrefs::fuse
