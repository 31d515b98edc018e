// The removal of unreadable pages from a Tree.
#include "storage/tree.h"

namespace gyrefs::storage {

Status Tree::record_unreadable_page(Status error) {
  has_unreadable_page_ = true;
  ++context_.unreadable_page_count;
  return error;
}

Task<> Tree::drop_unreadable_pages(LostKeys& lost_keys) {
  std::optional<PageId> unreadable_page;
  PinnedPages pins;
  for (std::string key;;) {
    MissingPages missing;
    const Leaf leaf = find_leaf(key, pins, missing);
    std::string end_key;
    if (leaf.node != nullptr) {
      end_key = leaf.keys.end.value_or("");
    } else if (const PageId page_id = missing.begin()->first; page_id == unreadable_page) {
      context_.environment.count_event("lost_page_count");
      if (erase_subtree(root_, key, page_id, pins, end_key)) root_ = TreeNode();
      unreadable_page.reset();
      lost_keys.push_back(LostKeyRange::make_for_page(key, end_key));
    } else {
      // The next iteration finds the path again, because a checkpoint may run during the reads.
      (co_await read_pages(find_missing_leaves(key, "\xff", SIZE_MAX, pins), pins)).IgnoreError();
      const bool is_read = pins.contains(page_id) && pins.at(page_id)->get_level() == missing.begin()->second;
      if (!is_read && !(co_await read_pages(std::move(missing), pins)).ok()) unreadable_page = page_id;
      continue;
    }
    if (end_key.empty()) break;
    key = std::move(end_key);
    pins.clear();
  }
  has_unreadable_page_ = false;
}

bool Tree::erase_subtree(TreeNode& node, std::string_view key, PageId subtree_id, const PinnedPages& pins,
                         std::string& end_key) {
  const size_t index = node.find_child_index(key);
  if (index + 1 < node.get_entry_count()) end_key = node.get_entry(index + 1).key;
  if (node.get_child(index) != subtree_id) {
    TreeNode& child = get_mutable_child(node, index, pins);
    const size_t previous_size = child.get_memory_size();
    const bool is_empty = erase_subtree(child, key, subtree_id, pins, end_key);
    adjust_dirty_bytes(child.get_memory_size() - previous_size);
    if (!is_empty) return false;
  }
  drop_page(node.get_child(index));
  node.erase_child(index);
  return node.get_entry_count() == 0;
}

}  // namespace gyrefs::storage
