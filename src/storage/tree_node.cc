#include "storage/tree_node.h"

#include <algorithm>

#include "base/key_encoding.h"
#include "storage/node_encoding.h"

namespace gyrefs::storage {
namespace {

// In the first byte of a stored node, beside its level. Disk format 1 stores the entries as they are in
// memory.
constexpr uint8_t kDeltaEncodingFlag = 0x80;

// An ascending search tries this many entries after the previous result before the rest of the node.
constexpr size_t kNearSearchCount = 16;

// Equals left < right. Most keys differ within their first 8 bytes, which spares the call of memcmp.
bool is_key_less(std::string_view left, std::string_view right) {
  if (std::min(left.size(), right.size()) < sizeof(uint64_t)) return left < right;
  const uint64_t left_prefix = decode_key_number(left, 0);
  const uint64_t right_prefix = decode_key_number(right, 0);
  return left_prefix != right_prefix ? left_prefix < right_prefix : left < right;
}

}  // namespace

std::optional<TreeNode> TreeNode::parse(std::string bytes, PageNumber end_page_number) {
  if (bytes.empty()) return std::nullopt;
  TreeNode node(bytes.front() & ~kDeltaEncodingFlag);
  if ((bytes.front() & kDeltaEncodingFlag) == 0) {
    node.heap_ = std::move(bytes);
  } else {
    node.heap_.push_back(bytes.front());
    if (!expand_delta_entries(std::string_view(bytes).substr(1), node.heap_)) return std::nullopt;
    node.heap_.shrink_to_fit();
  }
  node.live_size_ = node.heap_.size() - 1;
  for (std::string_view rest = std::string_view(node.heap_).substr(1); !rest.empty();) {
    const size_t index = node.get_entry_count();
    node.offsets_.push_back(rest.data() - node.heap_.data());
    const std::optional<EntryView> entry = consume_entry(rest);
    if (!entry || (index > 0 && entry->key <= node.get_entry(index - 1).key)) return std::nullopt;
    if (node.is_leaf()) continue;
    if (entry->value.size() != sizeof(PageId)) return std::nullopt;
    const PageId child = node.get_child(index);
    if (!are_valid_pages({child, child + 1}, end_page_number)) return std::nullopt;
  }
  if (!node.is_leaf() && !node.has_key_at(0, "")) return std::nullopt;
  return node;
}

std::string TreeNode::serialize() const {
  std::string bytes;
  bytes.reserve(get_serialized_size());
  bytes.push_back(static_cast<char>(level_ | kDeltaEncodingFlag));
  for (size_t index = 0; index < get_entry_count(); ++index)
    append_delta_entry(bytes, get_entry(index), index == 0 ? EntryView() : get_entry(index - 1));
  return bytes;
}

void TreeNode::append_entries(size_t begin, size_t end, std::string& bytes,
                              std::vector<uint32_t>& offsets) const {
  // Copies each run of adjacent entries at once.
  size_t run_begin = 0;
  size_t run_end = 0;
  for (size_t index = begin; index < end; ++index) {
    if (offsets_[index] != run_end) {
      bytes.append(heap_, run_begin, run_end - run_begin);
      run_begin = offsets_[index];
    }
    offsets.push_back(bytes.size() + offsets_[index] - run_begin);
    run_end = offsets_[index] + get_entry(index).get_encoded_size();
  }
  bytes.append(heap_, run_begin, run_end - run_begin);
}

TreeNode TreeNode::copy_entries(size_t begin, size_t end, size_t capacity) const {
  TreeNode copy(level_);
  copy.previous_search_result_ = previous_search_result_ - std::min<size_t>(begin, previous_search_result_);
  copy.heap_.reserve(capacity + capacity / 4);
  copy.offsets_.reserve((end - begin) + (end - begin) / 4);
  append_entries(begin, end, copy.heap_, copy.offsets_);
  copy.live_size_ = copy.heap_.size();
  return copy;
}

void TreeNode::prefetch_entries() const {
  constexpr size_t kCacheLineSize = 64;
  for (size_t offset = 0; offset < heap_.size(); offset += kCacheLineSize) __builtin_prefetch(&heap_[offset]);
}

size_t TreeNode::find_lower_bound(std::string_view key) const {
  const auto is_less = [&](uint32_t offset) {
    return is_key_less(decode_entry(heap_.data() + offset).key, key);
  };
  // A search usually repeats the previous one, or continues after the key that it inserted.
  size_t index = std::min<size_t>(previous_search_result_, offsets_.size());
  if (index < offsets_.size() && is_less(offsets_[index])) {
    ++index;
    if (index < offsets_.size() && is_less(offsets_[index])) {
      const auto near_end = offsets_.begin() + std::min(index + kNearSearchCount, offsets_.size());
      const auto found = is_less(*(near_end - 1))
                             ? std::partition_point(near_end, offsets_.end(), is_less)
                             : std::partition_point(offsets_.begin() + index + 1, near_end - 1, is_less);
      index = found - offsets_.begin();
    }
  } else if (index > 0 && !is_less(offsets_[index - 1])) {
    index = std::partition_point(offsets_.begin(), offsets_.begin() + index - 1, is_less) - offsets_.begin();
  }
  previous_search_result_ = index;
  return index;
}

void TreeNode::insert(size_t index, EntryView entry) {
  const size_t size = entry.get_encoded_size();
  if (heap_.size() + size > heap_.capacity()) *this = copy_entries(0, get_entry_count(), live_size_ + size);
  offsets_.insert(offsets_.begin() + index, heap_.size());
  append_entry(heap_, entry);
  live_size_ += size;
}

void TreeNode::erase(size_t index) {
  live_size_ -= get_entry(index).get_encoded_size();
  offsets_.erase(offsets_.begin() + index);
}

TreeNode TreeNode::split(std::string& separator) {
  size_t left_count = 0;
  size_t left_size = 0;
  while (left_count < get_entry_count() - get_min_entry_count()) {
    const size_t size = get_entry(left_count).get_encoded_size();
    if (left_count >= get_min_entry_count() && 2 * left_size + size > live_size_) break;
    left_size += size;
    ++left_count;
  }
  separator = get_entry(left_count).key;

  // Appends continue in the upper half, which then grows to the present size.
  TreeNode right = copy_entries(left_count, get_entry_count(), live_size_);
  if (!is_leaf()) right.clear_first_key();
  *this = copy_entries(0, left_count, left_size);
  return right;
}

size_t TreeNode::find_child_index(std::string_view key) const {
  const size_t index = find_lower_bound(key);
  return has_key_at(index, key) ? index : index - 1;
}

PageId TreeNode::get_child(size_t index) const { return decode_key_number(get_entry(index).value, 0); }

void TreeNode::set_child(size_t index, PageId child) {
  heap_.replace(get_entry(index).value.data() - heap_.data(), sizeof child, encode_key_number(child));
}

void TreeNode::insert_child(size_t index, std::string_view key, PageId child) {
  insert(index, {key, encode_key_number(child)});
}

void TreeNode::erase_child(size_t index) {
  erase(index);
  if (index == 0 && get_entry_count() > 0) clear_first_key();
}

void TreeNode::clear_first_key() {
  const PageId child = get_child(0);
  erase(0);
  insert_child(0, "", child);
}

}  // namespace gyrefs::storage
