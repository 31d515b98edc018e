#pragma once

#include <span>

#include "base/range_set.h"
#include "storage/object_context.h"
#include "storage/operation.h"

namespace gyrefs::storage {

// Immutable pages that one operation keeps in memory, whatever the cache evicts.
using PinnedPages = absl::flat_hash_map<PageId, std::shared_ptr<const TreeNode>>;
// The level of each page that has to be read.
using MissingPages = std::map<PageId, uint8_t>;

// The difference between a tree and its previous snapshot.
struct TreeSnapshot {
  TreeNode root;
  std::vector<std::pair<PageId, std::shared_ptr<const TreeNode>>> new_pages;
  RangeSet replaced_pages;
  uint64_t dirty_bytes = 0;
};

// The copy-on-write B+tree of one object. The first change of a page after a snapshot copies it to a new id.
// Changes never suspend: the caller first brings their paths into memory.
class Tree {
 public:
  Tree(ObjectContext& context, ObjectId object_id, TreeNode root, PageNumber next_page_number);

  Task<Result<std::optional<std::string>>> get(std::string key);
  Task<Result<std::vector<ObjectEntry>>> scan(std::string begin, std::string end, size_t max_count);
  Task<Status> visit_lower_bounds(std::span<const std::string> keys, Object::LowerBoundVisitor visit);
  bool is_in_memory(std::string_view key);
  Task<Status> prefetch_scans(std::vector<std::string> begins, std::string end);

  // Pins the pages that `operations` need and that are in memory, and returns the next ones that are not.
  MissingPages pin_paths(std::span<const Operation> operations, PinnedPages& pins);
  Task<Status> read_pages(MissingPages missing, PinnedPages& pins);
  // Applies the puts and erases. pin_paths has returned nothing, and the caller has not suspended since.
  void apply(std::span<const Operation> operations, const PinnedPages& pins);
  // Drops every entry without listing any page as replaced, for the deletion of the whole object.
  void discard();

  // As in Object.
  bool has_unreadable_page() const { return has_unreadable_page_; }
  Task<> drop_unreadable_pages(LostKeys& lost_keys);

  // Makes the changed pages immutable. They stay in memory until finish_snapshot, which precedes the next
  // call.
  TreeSnapshot take_snapshot();
  // Called once the pages of `snapshot` are stored.
  void finish_snapshot(const TreeSnapshot& snapshot);
  // Returns ids in the home partition for pages outside the tree. Called only while no page has changed since
  // the last snapshot.
  Range reserve_page_ids(uint64_t count);
  bool has_pages() const { return !root_.is_leaf(); }
  // Returns the memory size of the pages that have changed since the last snapshot.
  uint64_t get_dirty_bytes() const { return dirty_bytes_; }
  bool has_mutable_pages() const { return first_mutable_page_number_ < next_page_number_; }
  PageNumber get_next_page_number() const { return next_page_number_; }
  // Returns the number of page levels below the root.
  uint32_t get_depth() const { return root_.get_level(); }
  // Needs only the root, and is exact if the depth is 1.
  uint64_t estimate_leaf_count() const;

  // The partition of the pages that are copied or added. With nullopt, a copy stays in the partition of its
  // original, and so do both halves of a split.
  std::optional<Partition> get_target_partition() const { return target_partition_; }
  void set_target_partition(std::optional<Partition> partition) { target_partition_ = partition; }

 private:
  // The keys that belong to a page. The views refer to its ancestors.
  struct KeyRange {
    bool contains(std::string_view key) const { return key >= begin && (!end || key < *end); }
    void restrict_to_child(const TreeNode& parent, size_t index);

    std::string_view begin;
    // The lower bound of the next page.
    std::optional<std::string_view> end;
  };
  struct Leaf {
    // nullptr if a page on the path is not in memory.
    const TreeNode* node = nullptr;
    KeyRange keys;
  };
  // The leaf that the previous operation changed.
  struct UpdateCursor {
    // nullptr if that is the root, or after a split.
    TreeNode* leaf = nullptr;
    KeyRange keys;
  };

  bool is_mutable(PageId page_id) const { return get_page_number(page_id) >= first_mutable_page_number_; }
  std::shared_ptr<const TreeNode> find_page(PageId page_id);
  Leaf find_leaf(std::string_view key, PinnedPages& pins, MissingPages& missing);
  // If the leaf of `begin` is not in memory, returns the leaves of its parent to read with it: up to
  // `max_count`, or a whole read-ahead window if the preceding leaves have been read.
  MissingPages find_missing_leaves(std::string_view begin, std::string_view end, size_t max_count,
                                   const PinnedPages& pins);
  // The result is valid until the caller suspends.
  Task<Result<Leaf>> read_leaf(std::string_view key, PinnedPages& pins);

  // Applies `operation` without a search from the root. Returns false unless it is a put that belongs to the
  // leaf of `cursor` and cannot split it.
  bool try_put_at_cursor(const UpdateCursor& cursor, const Operation& operation);
  // Returns true if the leaf is empty afterwards. `cursor` starts with the key range of `node`.
  bool update_subtree(TreeNode& node, const Operation& operation, const PinnedPages& pins,
                      UpdateCursor& cursor);
  TreeNode& get_mutable_child(TreeNode& parent, size_t index, const PinnedPages& pins);
  // Removes the page `subtree_id`, which is on the path of `key`, and lowers `end_key` to its upper bound.
  // Returns true if `node` is empty afterwards.
  bool erase_subtree(TreeNode& node, std::string_view key, PageId subtree_id, const PinnedPages& pins,
                     std::string& end_key);
  Status record_unreadable_page(Status error);
  bool is_oversized(const TreeNode& node) const;
  // Moves half of the mutable child at `index` to a new page after it.
  void split_child(TreeNode& parent, size_t index);
  void remove_empty_pages(TreeNode& node, std::string_view key);
  void shrink_root();

  // `node` has entries of the page `source_id`.
  PageId add_page(TreeNode node, PageId source_id);
  void drop_page(PageId page_id);
  void adjust_dirty_bytes(int64_t difference);

  ObjectContext& context_;
  ObjectId object_id_;
  TreeNode root_;
  PageNumber next_page_number_;
  PageNumber first_mutable_page_number_;
  std::optional<Partition> target_partition_;
  // The mutable pages, and those of an unfinished snapshot.
  absl::flat_hash_map<PageId, std::shared_ptr<TreeNode>> unstored_pages_;
  RangeSet replaced_pages_;
  // Memory size of the mutable pages.
  uint64_t dirty_bytes_ = 0;
  bool has_unreadable_page_ = false;
};

}  // namespace gyrefs::storage
