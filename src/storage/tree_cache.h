#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>
#include <memory>

#include "storage/tree_node.h"

namespace gyrefs::storage {

// A least-recently-used cache of the stored pages of all objects. Pages are immutable and their ids are never
// reused, so entries stay valid while another incarnation owns the object.
class TreeCache {
 public:
  explicit TreeCache(uint64_t capacity) : capacity_(capacity) {}

  // Returns nullptr on a miss.
  std::shared_ptr<const TreeNode> find(ObjectId object_id, PageId page_id);
  void insert(ObjectId object_id, PageId page_id, std::shared_ptr<const TreeNode> node);
  void erase(ObjectId object_id, PageId page_id);

  // Pages that are not stored yet belong to their trees, but count against the capacity.
  void adjust_dirty_bytes(int64_t difference);
  uint64_t get_dirty_bytes() const { return dirty_bytes_; }

 private:
  using Key = std::pair<ObjectId, PageId>;
  struct Entry {
    Key key;
    std::shared_ptr<const TreeNode> node;
  };

  void evict_excess_pages();

  uint64_t capacity_;
  uint64_t clean_bytes_ = 0;
  uint64_t dirty_bytes_ = 0;
  // Least recently used first.
  std::list<Entry> entries_;
  absl::flat_hash_map<Key, std::list<Entry>::iterator> entry_by_key_;
};

}  // namespace gyrefs::storage
