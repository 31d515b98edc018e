#pragma once

#include <vector>

#include "storage/entry_encoding.h"
#include "storage/page_id.h"

namespace gyrefs::storage {

// A B+tree node: entries in ascending key order. In an interior node (level > 0) a value is the id of a
// child, a key is the lower bound of that child's keys, and the first key is empty.
class TreeNode {
 public:
  explicit TreeNode(uint8_t level = 0) : level_(level) {}

  // Returns nullopt if `bytes` is malformed, or names a child whose number is outside [1, end_page_number).
  static std::optional<TreeNode> parse(std::string bytes, PageNumber end_page_number);
  std::string serialize() const;
  // Returns a copy with spare capacity for insertions.
  TreeNode copy_for_update() const { return copy_entries(0, get_entry_count(), live_size_); }

  uint8_t get_level() const { return level_; }
  bool is_leaf() const { return level_ == 0; }
  size_t get_entry_count() const { return offsets_.size(); }
  // Without the delta encoding, and so an upper bound of the size of serialize().
  size_t get_serialized_size() const { return 1 + live_size_; }
  size_t get_memory_size() const {
    return sizeof *this + heap_.capacity() + offsets_.capacity() * sizeof(uint32_t);
  }

  // The view is valid until the node changes.
  EntryView get_entry(size_t index) const { return decode_entry(heap_.data() + offsets_[index]); }
  // Starts to load all entries into the CPU cache, before many searches.
  void prefetch_entries() const;
  // Returns the index of the first entry whose key is not less than `key`.
  size_t find_lower_bound(std::string_view key) const;
  bool has_key_at(size_t index, std::string_view key) const {
    return index < get_entry_count() && get_entry(index).key == key;
  }
  // `entry` must not refer to this node's memory.
  void insert(size_t index, EntryView entry);
  void erase(size_t index);
  // Moves the upper half of the bytes to the returned node, and stores its lower bound in `separator`.
  TreeNode split(std::string& separator);
  // A leaf keeps at least one entry, and an interior node two.
  bool can_split() const { return get_entry_count() >= 2 * get_min_entry_count(); }

  size_t find_child_index(std::string_view key) const;
  PageId get_child(size_t index) const;
  void set_child(size_t index, PageId child);
  void insert_child(size_t index, std::string_view key, PageId child);
  void erase_child(size_t index);

 private:
  size_t get_min_entry_count() const { return is_leaf() ? 1 : 2; }
  // Appends the entries [begin, end) to `bytes`, and their new offsets to `offsets`.
  void append_entries(size_t begin, size_t end, std::string& bytes, std::vector<uint32_t>& offsets) const;
  // Returns a node of the entries [begin, end), whose heap has room for more than `capacity` bytes.
  TreeNode copy_entries(size_t begin, size_t end, size_t capacity) const;
  void clear_first_key();

  uint8_t level_;
  mutable uint32_t previous_search_result_ = 0;
  // Encoded entries in insertion order, including erased ones.
  std::string heap_;
  // Offsets of the live entries in `heap_`, in key order.
  std::vector<uint32_t> offsets_;
  size_t live_size_ = 0;
};

}  // namespace gyrefs::storage
