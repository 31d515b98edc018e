#pragma once

#include "block/versioned_store.h"

// The addresses of an object's blocks. See docs/internals/object-partitions.md.
namespace gyrefs::storage {

// A set of blocks of one object that are in one placement group.
using Partition = uint32_t;
// Counts the pages of an object, over all of its partitions. Never reused.
using PageNumber = uint64_t;
// A partition in the high 8 bits, and a page number. It is the index of the page's block.
using PageId = uint64_t;

// It has the root block, and all pages of a small object.
constexpr Partition kHomePartition = 0;
constexpr Partition kMaxPartition = 254;
constexpr PageId kRootBlock = 0;
constexpr PageNumber kFirstPageNumber = 1;
constexpr PageNumber kPageNumberCount = uint64_t{1} << 56;

constexpr PageId make_page_id(Partition partition, PageNumber number) {
  return partition * kPageNumberCount + number;
}
constexpr Range make_page_ids(Partition partition, Range numbers) {
  return {make_page_id(partition, numbers.begin), make_page_id(partition, numbers.end)};
}
constexpr Partition get_partition(PageId page_id) { return page_id / kPageNumberCount; }
constexpr PageNumber get_page_number(PageId page_id) { return page_id % kPageNumberCount; }
// True if `page_ids` are one or more pages of one partition, with numbers below `end_page_number`.
inline bool are_valid_pages(Range page_ids, PageNumber end_page_number) {
  const Partition partition = get_partition(page_ids.begin);
  return !page_ids.is_empty() && partition <= kMaxPartition &&
         make_page_ids(partition, {kFirstPageNumber, end_page_number}).contains(page_ids);
}

// Consecutive partitions get consecutive owners, and so consecutive replica sets. Two objects that share an
// owner have it for different partitions, so their indexes are disjoint.
constexpr block::BlockKey get_block_key(ObjectId id, PageId page_id) {
  const Partition partition = get_partition(page_id);
  return {partition == kHomePartition ? block::KeySpace::kObject : block::KeySpace::kObjectPage,
          id + partition, page_id};
}
// The inverse of get_block_key.
constexpr ObjectId get_object_id(const block::BlockKey& key) { return key.owner - get_partition(key.index); }

}  // namespace gyrefs::storage
