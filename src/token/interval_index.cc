#include "token/interval_index.h"

#include "base/check.h"
#include "token/token_message.h"

namespace gyrefs::token {

bool IntervalIndex::Node::is_before(uint64_t other_begin, uint64_t other_id) const {
  return range.begin != other_begin ? range.begin < other_begin : id > other_id;
}

uint64_t IntervalIndex::Node::get_priority() const { return mix_bits(range.begin + mix_bits(id)); }

void IntervalIndex::Node::update_max_end() {
  max_end = std::max({range.end, left ? left->max_end : 0, right ? right->max_end : 0});
}

void IntervalIndex::insert(Range range, uint64_t id) {
  insert_node(root_, std::make_unique<Node>(Node{range, id, range.end, nullptr, nullptr}));
}

void IntervalIndex::erase(Range range, uint64_t id) { erase_node(root_, range, id); }

bool IntervalIndex::find_overlap(Range window, Predicate predicate) const {
  return !window.is_empty() && search_tree(root_.get(), window, predicate);
}

Range IntervalIndex::widen_range(Range range, Range bounds, uint64_t ignored_id) const {
  find_max_end(root_.get(), range.begin, ignored_id, bounds.begin);
  find_overlap({range.end, bounds.end}, [&](Range entry, uint64_t id) {
    if (id != ignored_id) bounds.end = entry.begin;
    return id != ignored_id;
  });
  return {std::min(bounds.begin, range.begin), std::max(bounds.end, range.end)};
}

void IntervalIndex::insert_node(Tree& tree, Tree node) {
  if (tree && tree->get_priority() >= node->get_priority()) {
    tree->max_end = std::max(tree->max_end, node->range.end);
    Tree& child = tree->is_before(node->range.begin, node->id) ? tree->right : tree->left;
    insert_node(child, std::move(node));
    return;
  }
  split_tree(std::move(tree), *node, node->left, node->right);
  node->update_max_end();
  tree = std::move(node);
}

void IntervalIndex::erase_node(Tree& tree, Range range, uint64_t id) {
  GYREFS_CHECK(tree);
  if (tree->range == range && tree->id == id) {
    tree = join_trees(std::move(tree->left), std::move(tree->right));
    return;
  }
  erase_node(tree->is_before(range.begin, id) ? tree->right : tree->left, range, id);
  if (tree->max_end == range.end) tree->update_max_end();
}

void IntervalIndex::split_tree(Tree tree, const Node& pivot, Tree& before, Tree& after) {
  if (!tree) return;
  Node& node = *tree;
  if (node.is_before(pivot.range.begin, pivot.id)) {
    split_tree(std::exchange(node.right, nullptr), pivot, node.right, after);
    before = std::move(tree);
  } else {
    split_tree(std::exchange(node.left, nullptr), pivot, before, node.left);
    after = std::move(tree);
  }
  node.update_max_end();
}

IntervalIndex::Tree IntervalIndex::join_trees(Tree before, Tree after) {
  if (!before) return after;
  if (!after) return before;
  if (before->get_priority() >= after->get_priority()) {
    before->right = join_trees(std::move(before->right), std::move(after));
    before->update_max_end();
    return before;
  }
  after->left = join_trees(std::move(before), std::move(after->left));
  after->update_max_end();
  return after;
}

bool IntervalIndex::search_tree(const Node* node, Range window, Predicate predicate) {
  for (; node != nullptr && node->max_end > window.begin; node = node->right.get()) {
    if (search_tree(node->left.get(), window, predicate)) return true;
    if (node->range.begin >= window.end) break;
    if (node->range.end > window.begin && predicate(node->range, node->id)) return true;
  }
  return false;
}

void IntervalIndex::find_max_end(const Node* node, uint64_t limit, uint64_t ignored_id, uint64_t& end) {
  for (; node != nullptr && node->max_end > end; node = node->left.get()) {
    if (node->range.begin >= limit) continue;
    if (node->id != ignored_id) end = std::max(end, node->range.end);
    find_max_end(node->right.get(), limit, ignored_id, end);
  }
}

}  // namespace gyrefs::token
