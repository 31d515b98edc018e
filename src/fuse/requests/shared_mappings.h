#pragma once

#include "fuse/cache/kernel_cache.h"
#include "fuse/caller/call_tracker.h"
#include "fuse/open_file_table.h"
#include "fuse/requests/writeback_queue.h"

namespace gyrefs::fuse {

// Orders the dirty pages of writable shared mappings with the requests and the revokes of their file. See
// docs/internals/shared-mappings.md.
class SharedMappings {
 public:
  SharedMappings(const Environment& environment, fs::Node& node, OpenFileTable& files, CallTracker& calls,
                 KernelCache& cache, std::shared_ptr<Device> device)
      : environment_(environment),
        node_(node),
        files_(files),
        calls_(calls),
        pages_(cache.get_pages()),
        device_(std::move(device)),
        queue_(environment, node),
        tasks_(environment.tasks) {}

  // Returns the flags for the reply to an open of `node` with the open(2) `flags`.
  Task<uint32_t> choose_open_flags(const Request& request, NodeReference node, uint32_t flags);
  // Returns the OpenFile::mapping_pin for such an open.
  ExactSizePin register_file(KernelNode& node, uint32_t flags) const;
  // True if `node` may have a mapping whose writeback fails, so that an open needs another id.
  bool has_expired_mapping(const KernelNode& node) const;
  // Precedes each attempt of the page READ `request`. Fails if its mapping would return to overwritten bytes.
  Task<Status> prepare_page_read(const Request& request, bool is_writable);
  // The PageCacheTracker::MappingCheck of `request`.
  Task<bool> has_shared_mapping(const Request& request);

  // True if `request` needs prepare_request.
  bool affects_request(const Request& request) const;
  // Precedes the handler of a request other than a page READ. The result must exist until the reply.
  Task<Result<PageReadBlock>> prepare_request(const Request& request);
  // For FLUSH and FSYNC, before which the kernel has sent its dirty pages. Fails if any are lost.
  Task<Status> synchronize_stores(const Request& request);
  // Answers a WRITE of dirty pages. Waits for nothing while the node has no lease.
  Task<> serve_writeback(Request request);

  // As in fs::KernelCacheListener.
  Task<bool> write_back_pages(InodeId inode, Range range);
  Task<> wait_for_writeback(InodeId inode) { co_await queue_.wait_for_pages(inode); }

 private:
  Task<Status> prepare_truncation(const Request& request);
  Task<> expire_early_block(uint32_t thread_id, std::weak_ptr<void> block);
  // Fails with EIO at the deadline of `request`.
  Task<Status> wait_for_earlier_stores(const Request& request);

  Environment environment_;
  fs::Node& node_;
  OpenFileTable& files_;
  CallTracker& calls_;
  PageCacheTracker& pages_;
  const std::shared_ptr<Device> device_;
  WritebackQueue queue_;
  // By thread id: the blocks that precede the SETATTR of a truncation.
  std::map<uint32_t, PageReadBlock> early_blocks_;
  TaskGroup tasks_;
};

}  // namespace gyrefs::fuse
