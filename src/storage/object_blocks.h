#pragma once

#include <span>

#include "base/range_set.h"
#include "storage/lost_keys.h"
#include "storage/object_context.h"

// The stored form of an object: its root block, tree pages and garbage overflow pages.
namespace gyrefs::storage {

// A checkpoint writes only pages whose number is in [next_page_number, next_page_number + kPageNumberWindow)
// of the current root block, and whose partition is at most its last_partition.
constexpr uint64_t kPageNumberWindow = uint64_t{1} << 32;
// Bounds an overflow page, and a deletion request.
constexpr size_t kMaxRangesPerBlock = 8192;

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
  PageNumber next_page_number = kFirstPageNumber;
  Partition last_partition = kHomePartition;
  Garbage garbage;
  // The part of garbage.pages that is listed in the root block itself.
  RangeSet inline_garbage;
  LostKeys lost_keys;
  uint32_t loss_count = 0;
};

// Reads a root block and its garbage overflow pages. A malformed root block gives an object that does not
// exist and has lost all keys. The garbage of a malformed overflow page is leaked.
Task<ObjectRoot> read_object_root(block::VersionedStore& store, ObjectId id);
// Fails with EIO unless the page is a non-empty node of `level` whose children have numbers below
// `end_page_number`.
Task<Result<TreeNode>> read_tree_page(block::VersionedStore& store, ObjectId id, PageId page_id,
                                      uint8_t level, PageNumber end_page_number);

// Lists the next `count` page numbers as garbage in every partition, and skips them.
void skip_page_numbers(ObjectRoot& root, uint64_t count);

// Deletes the ascending `page_ids`, with one request for each of their partitions unless the list is long.
Task<> erase_pages(ObjectContext& context, ObjectId id, std::vector<Range> page_ids);
// Deletes the root block, and every page of the partitions up to `last_partition`.
Task<> erase_object(ObjectContext& context, ObjectId id, Partition last_partition);

std::string serialize_object_root(const ObjectRoot& root);
std::string serialize_overflow_page(std::span<const Range> ranges);

}  // namespace gyrefs::storage
