#pragma once

#include <absl/functional/function_ref.h>

#include <memory>

#include "base/range.h"

namespace gyrefs::token {

// A set of possibly overlapping, non-empty ranges, each with an id. No two entries have the same begin and
// id. It is a treap in which each node knows the maximum end in its subtree, so a query takes logarithmic
// time for each entry that it visits.
class IntervalIndex {
 public:
  // Returns true to end the search.
  using Predicate = absl::FunctionRef<bool(Range range, uint64_t id)>;

  void insert(Range range, uint64_t id);
  void erase(Range range, uint64_t id);

  // Tests the entries that overlap `window`, in ascending order of begin and then descending order of id.
  // Returns true if one satisfies `predicate`.
  bool find_overlap(Range window, Predicate predicate) const;
  // Returns the maximal range between `bounds` and `range` that adds no overlap to `range`. Entries with
  // `ignored_id` do not count.
  Range widen_range(Range range, Range bounds, uint64_t ignored_id) const;

 private:
  struct Node;
  using Tree = std::unique_ptr<Node>;
  struct Node {
    bool is_before(uint64_t other_begin, uint64_t other_id) const;
    uint64_t get_priority() const;
    void update_max_end();

    Range range;
    uint64_t id;
    uint64_t max_end;
    Tree left;
    Tree right;
  };

  static void insert_node(Tree& tree, Tree node);
  static void erase_node(Tree& tree, Range range, uint64_t id);
  static void split_tree(Tree tree, const Node& pivot, Tree& before, Tree& after);
  static Tree join_trees(Tree before, Tree after);
  static bool search_tree(const Node* node, Range window, Predicate predicate);
  // Raises `end` to the maximum end among the entries that begin before `limit`.
  static void find_max_end(const Node* node, uint64_t limit, uint64_t ignored_id, uint64_t& end);

  Tree root_;
};

}  // namespace gyrefs::token
