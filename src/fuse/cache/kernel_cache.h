#pragma once

#include "fuse/cache/agent_pool.h"
#include "fuse/cache/page_cache_tracker.h"
#include "fuse/caller/caller_inspector.h"
#include "fuse/caller/thread_table.h"
#include "fuse/entries/directory_tracker.h"

namespace gyrefs::fuse {

// Keeps the pages, the size and the permissions that the kernel has cached for each node id equal to those of
// its inode.
//
// A correction waits for application threads without a timeout. A method with a `deadline` or a request fails
// with EIO at that deadline, and leaves the correction to a background task.
class KernelCache : public fs::KernelCacheListener {
 public:
  // Implements start_receiving_closes.
  using CloseReceiver = std::function<std::shared_ptr<Event>()>;

  KernelCache(const Environment& environment, NodeTable& nodes, ThreadTable& threads, PageCacheTracker& pages,
              DirectoryTracker& directories, CallerInspector& callers, AgentLauncher& launcher,
              CloseReceiver receive_closes);

  Task<> invalidate_pages(InodeId inode, Range range) override {
    return pages_.invalidate_pages(inode, range);
  }
  void end_incarnation() override;
  std::shared_ptr<Event> start_directory_update(InodeId inode, std::vector<std::string> names) override {
    return directories_.start_update(inode, std::move(names));
  }
  void start_directory_check() override { directories_.start_check(); }
  Task<> update_permissions(InodeId inode, uint64_t version, fs::Permissions permissions) override;
  void record_minimum_size(InodeId inode, uint64_t generation, uint64_t size) override;
  Task<> update_minimum_size(InodeId inode, uint64_t generation, uint64_t size) override;
  Task<> update_size(InodeId inode, uint64_t generation, uint64_t size) override;
  Task<> suspend_size(InodeId inode) override;
  void resume_size(InodeId inode) override;
  std::shared_ptr<Event> start_receiving_closes() override { return receive_closes_(); }

  // Like update_size, without informing the kernel.
  void record_size(InodeId inode, uint64_t generation, uint64_t size);
  Task<Status> update_minimum_size(InodeId inode, uint64_t generation, uint64_t size, TimePoint deadline);
  bool is_size_suspended(InodeId inode) const { return suspended_inodes_.contains(inode); }
  // Fails with EIO if the size of request.inode is still suspended at request.deadline.
  Task<Status> wait_for_resumption(const Request& request);
  // Returns once the kernel's size of `node` is the newest known one.
  Task<Status> synchronize_size(NodeReference node, TimePoint deadline);
  Task<> synchronize_size(NodeReference node);
  // Calls it in the background if `node` is open for reading, and the kernel may have missed a truncation.
  void start_size_correction(NodeReference node);
  // Starts the correction of a cached size that may be kSizeMarker.
  void remove_size_marker(NodeReference node);
  // Returns once the kernel's mode and owner of `node` are the newest known ones.
  Task<Status> synchronize_permissions(NodeReference node, TimePoint deadline);
  // Calls synchronize_size for each id of `inode` that is open for reading, except `excluded_id`. A size that
  // is unstable in the kernel is lowered in the background.
  Task<Status> synchronize_readers(InodeId inode, TimePoint deadline, NodeId excluded_id = 0);
  // Precedes the reply to a successful `request` after which the kernel raises its size of request.node to
  // `end`: a WRITE, FALLOCATE or COPY_FILE_RANGE. The change began in `generation`. An append has ended at
  // `append_end`. The caller replies without a suspension.
  Task<Status> finish_extension(const Request& request, NodeReference node, uint64_t generation, uint64_t end,
                                std::optional<uint64_t> append_end = {});
  // Precedes a reply with `size` that the kernel applies unconditionally: that to SETATTR, or to a request
  // that adds an entry. The caller replies without a suspension.
  void begin_unconditional_reply(const Request& request, KernelNode& node, uint64_t size);
  // Returns the size for the reply to an agent's GETATTR. The caller replies without a suspension.
  uint64_t begin_agent_reply(const Request& request, KernelNode& node);
  // Returns the attributes for any other reply, with a size that does not raise the kernel's size of a node
  // that is open for reading. Such a raise would expose or create zeros in place of appended bytes. The
  // caller replies without a suspension.
  Task<Result<fs::Attributes>> prepare_size_reply(NodeReference node, TimePoint deadline);
  // True if a call in progress may have found `size` in the kernel at a time when a local disk could not show
  // it.
  bool has_had_obsolete_size(const KernelNode& node, uint64_t size) const;

  // The agent's GETATTR requests are answered from the node table, so that it never waits for the cluster.
  bool is_agent_request(const Request& request) const {
    return agents_.is_sender_of(request) || lock_agent_.is_sender_of(request);
  }

  // Serves a READ that fills the pages of `range`. If the file ends in it, the kernel's size is corrected
  // first, because the kernel would take the missing bytes for zeros. Fails with EIO if that is not possible.
  Task<Result<BufferList>> read_pages(const Request& request, Range range,
                                      PageCacheTracker::ReadFunction read);

 private:
  struct PendingStat {
    Result<AgentResult> result;
    Event finished;
  };

  // Runs under update_mutex. Returns false if the kernel's size is unstable, which prevents the correction.
  using Attempt = Task<bool> (KernelCache::*)(NodeReference);

  bool must_keep_marker(const KernelNode& node) const;
  bool needs_lower_size(const KernelNode& node) const;
  Task<bool> try_to_synchronize_size(NodeReference node);
  Task<bool> try_to_synchronize_permissions(NodeReference node);
  Task<Result<bool>> run_correction(NodeReference node, TimePoint deadline, Task<bool> correction);
  Task<> resume_corrections(NodeReference node);
  Task<Status> retry_while_size_is_unstable(NodeReference node, TimePoint deadline, Attempt attempt);
  Task<Status> synchronize_or_defer_size(NodeReference node, TimePoint deadline);
  Task<> run_deferred_correction(NodeReference node);
  Task<bool> raise_size(NodeReference node);
  Task<> wait_for_locked_size(NodeReference node);
  Task<> raise_locked_size(NodeReference node);
  Task<> repeat_correction(NodeReference node, uint64_t generation, uint64_t size,
                           std::shared_ptr<Event> raised);
  Task<bool> invalidate_short_pages(NodeReference node, uint64_t end);
  Task<bool> refresh_attributes(NodeReference node);
  void record_refresh_failure(KernelNode& node);
  Task<Result<AgentResult>> stat_through_agent(NodeReference node, std::shared_ptr<PendingStat> stat,
                                               TimePoint deadline);
  Task<> prepare_marker_removal(NodeReference node);
  Task<> finish_marker_removal(NodeReference node, std::shared_ptr<PendingStat> stat);
  Task<> run_stat(NodeId id, std::shared_ptr<PendingStat> stat);
  void record_obsolete_size(KernelNode& node, uint64_t size);
  std::shared_ptr<Event> start_synchronization(NodeReference node);
  Task<bool> is_zeroed_by_truncation(KernelNode& node, Range range);
  Task<Result<BufferList>> read_checked_pages(NodeReference node, Range range,
                                              PageCacheTracker::ReadFunction read);

  Environment environment_;
  NodeTable& nodes_;
  ThreadTable& threads_;
  PageCacheTracker& pages_;
  DirectoryTracker& directories_;
  CallerInspector& callers_;
  CloseReceiver receive_closes_;
  // Not the agent of directories_, which waits for inode locks.
  AgentPool agents_;
  KernelAgent lock_agent_;
  // Their ids keep kSizeMarker.
  std::set<InodeId> suspended_inodes_;
  Condition size_resumed_;
  TaskGroup tasks_;
};

}  // namespace gyrefs::fuse
