#include "fuse/kernel_cache.h"

namespace gyrefs::fuse {

void KernelCache::record_size(InodeId inode, uint64_t generation, uint64_t size) {
  for (const NodeReference& node : nodes_.get_nodes(inode)) node->size.record_size(generation, size);
}

Task<> KernelCache::update_size(InodeId inode, uint64_t generation, uint64_t size) {
  record_size(inode, generation, size);
  co_await synchronize_readers(inode);
}

Task<> KernelCache::synchronize_readers(InodeId inode, NodeId excluded_id) {
  for (const NodeReference& node : nodes_.get_nodes(inode)) {
    if (node->reader_count > 0 && node->id != excluded_id) co_await synchronize_size(node);
  }
}

Task<> KernelCache::synchronize_size(NodeReference node) {
  CachedSize& size = node->size;
  if (!size.may_be_too_low()) co_return;
  const Mutex::Permit lock = co_await node->update_mutex.acquire();
  if (!size.may_be_too_low()) co_return;
  const uint64_t generation = size.get_generation();
  const uint64_t minimum_size = size.get_size();
  size.record_extension(generation, minimum_size);
  co_await pages_.raise_cached_size(node->attributes.inode, node->id, minimum_size);
  if (generation == size.get_generation()) size.record_lower_bound(minimum_size);
}

Task<> KernelCache::finish_extension(const Request& request, NodeReference node, uint64_t generation,
                                     uint64_t end) {
  // The kernel computes the end of an append from its cached size.
  const bool has_remote_growth = node->size.get_size() > end;
  co_await synchronize_readers(node->attributes.inode, has_remote_growth ? 0 : node->id);
  node->size.record_extension(generation, end);
  threads_.get_state(request).add_unapplied_reply(request.header.pid, *node, false);
}

Attributes KernelCache::begin_unconditional_reply(const Request& request, KernelNode& node) {
  node.size.record_reply(node.size.get_size());
  threads_.get_state(request).add_unapplied_reply(request.header.pid, node, true);
  return node.get_attributes();
}

Task<Result<BufferList>> KernelCache::read_pages(NodeReference node, Range range,
                                                 PageCacheTracker::ReadFunction read) {
  co_return co_await pages_.read_pages(node->attributes.inode, node->id, range, std::move(read));
}

}  // namespace gyrefs::fuse
