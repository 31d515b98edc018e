#pragma once

#include "fuse/page_cache_tracker.h"
#include "fuse/thread_table.h"

namespace gyrefs::fuse {

// Keeps the pages and the size that the kernel has cached for each node id equal to those of its inode.
class KernelCache : public KernelCacheListener {
 public:
  KernelCache(const Environment& environment, NodeTable& nodes, ThreadTable& threads, PageCacheTracker& pages)
      : environment_(environment), nodes_(nodes), threads_(threads), pages_(pages) {}

  Task<> invalidate_pages(InodeId inode, Range range) override {
    return pages_.invalidate_pages(inode, range);
  }
  void record_size(InodeId inode, uint64_t generation, uint64_t size) override;
  Task<> update_size(InodeId inode, uint64_t generation, uint64_t size) override;

  // Returns once the kernel's size of `node` is the newest known one.
  Task<> synchronize_size(NodeReference node);
  // Does that for each id of `inode` that is open for reading, except `excluded_id`.
  Task<> synchronize_readers(InodeId inode, NodeId excluded_id = 0);
  // Precedes the reply to a successful `request` after which the kernel raises its size of request.node to
  // `end`: a WRITE, FALLOCATE or COPY_FILE_RANGE. The change began in `generation`.
  Task<> finish_extension(const Request& request, NodeReference node, uint64_t generation, uint64_t end);
  // Returns the attributes for a reply that the kernel applies unconditionally: that to SETATTR, or to a
  // request that adds an entry. The caller replies without a suspension.
  Attributes begin_unconditional_reply(const Request& request, KernelNode& node);

  // Serves a READ that fills the pages of `range`.
  Task<Result<BufferList>> read_pages(NodeReference node, Range range, PageCacheTracker::ReadFunction read);

 private:
  Environment environment_;
  NodeTable& nodes_;
  ThreadTable& threads_;
  PageCacheTracker& pages_;
};

}  // namespace gyrefs::fuse
