#include "storage/tree_cache.h"

namespace gyrefs::storage {

std::shared_ptr<const TreeNode> TreeCache::find(ObjectId object_id, PageId page_id) {
  const auto found = entry_by_key_.find(Key{object_id, page_id});
  if (found == entry_by_key_.end()) return nullptr;
  entries_.splice(entries_.end(), entries_, found->second);
  return found->second->node;
}

void TreeCache::insert(ObjectId object_id, PageId page_id, std::shared_ptr<const TreeNode> node) {
  erase(object_id, page_id);
  const Key key{object_id, page_id};
  clean_bytes_ += node->get_memory_size();
  entry_by_key_[key] = entries_.insert(entries_.end(), {key, std::move(node)});
  evict_excess_pages();
}

void TreeCache::erase(ObjectId object_id, PageId page_id) {
  const auto found = entry_by_key_.find(Key{object_id, page_id});
  if (found == entry_by_key_.end()) return;
  clean_bytes_ -= found->second->node->get_memory_size();
  entries_.erase(found->second);
  entry_by_key_.erase(found);
}

void TreeCache::adjust_dirty_bytes(int64_t difference) {
  dirty_bytes_ += difference;
  evict_excess_pages();
}

void TreeCache::evict_excess_pages() {
  while (!entries_.empty() && clean_bytes_ + dirty_bytes_ > capacity_) {
    erase(entries_.front().key.first, entries_.front().key.second);
  }
}

}  // namespace gyrefs::storage
