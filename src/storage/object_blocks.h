#pragma once

#include <span>

#include "base/range_set.h"
#include "storage/lost_keys.h"
#include "storage/tree_node.h"

// The stored form of an object: its root block, tree pages and garbage overflow pages.
namespace gyrefs::storage {

constexpr uint64_t kRootBlock = 0;
constexpr PageId kFirstPageId = 1;
// A checkpoint writes only pages in [next_page_id, next_page_id + kPageIdWindow) of the current root block.
constexpr uint64_t kPageIdWindow = uint64_t{1} << 32;

// The pages that a root block lists for deletion.
struct Garbage {
  RangeSet pages;
  // Pages that list the part of `pages` that the root block does not. They are deleted last.
  Range overflow_pages;
};

struct ObjectRoot {
  // Zero if the block is absent.
  block::Version version;
  bool is_deleted = false;
  std::optional<std::string> header;
  uint64_t change_counter = 0;
  TreeNode node = TreeNode();
  PageId next_page_id = kFirstPageId;
  Garbage garbage;
  // The part of garbage.pages that is listed in the root block itself.
  RangeSet inline_garbage;
  LostKeys lost_keys;
  uint32_t loss_count = 0;
};

// Reads a root block and its garbage overflow pages. A malformed root block gives an object that does not
// exist and has lost all keys. The garbage of a malformed overflow page is leaked.
Task<ObjectRoot> read_object_root(block::VersionedStore& store, ObjectId id);
// Fails with EIO unless the page is a non-empty node of `level` whose children are below `end_page_id`.
Task<Result<TreeNode>> read_tree_page(block::VersionedStore& store, ObjectId id, PageId page_id,
                                      uint8_t level, PageId end_page_id);

std::string serialize_object_root(const ObjectRoot& root);
std::string serialize_overflow_page(std::span<const Range> ranges);

}  // namespace gyrefs::storage
