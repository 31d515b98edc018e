#include "storage/object_blocks.h"

#include <absl/strings/str_cat.h>

#include "base/guard.h"
#include "proto/storage.pb.h"
#include "storage/concurrency.h"
#include "storage/object_store.h"

namespace gyrefs::storage {
namespace {

// Rejects root blocks that would cost an unreasonable number of reads or overflow the page numbers.
constexpr uint64_t kMaxOverflowPageCount = uint64_t{1} << 20;
constexpr PageNumber kMaxNextPageNumber = kPageNumberCount / 4 * 3;
// Bounds the page numbers that the lost successors of a root block have used.
constexpr uint64_t kLostPageNumberCount = 256 * kPageNumberWindow;

Status make_block_error(ObjectId id, uint64_t index, const char* description) {
  return make_error(EIO, absl::StrCat("block ", index, " of object ", id, " is ", description));
}

proto::PageRangeList encode_ranges(std::span<const Range> ranges) {
  proto::PageRangeList list;
  uint64_t previous_end = 0;
  for (const Range& range : ranges) {
    list.add_deltas(range.begin - previous_end);
    list.add_deltas(range.get_length());
    previous_end = range.end;
  }
  return list;
}

// Adds `list` to the garbage of `root`. Returns false if it is malformed.
bool decode_garbage(const proto::PageRangeList& list, ObjectRoot& root) {
  Range range;
  for (int index = 0; index + 1 < list.deltas_size(); index += 2) {
    range.begin = range.end + list.deltas(index);
    range.end = range.begin + list.deltas(index + 1);
    if (!are_valid_pages(range, root.next_page_number)) return false;
    root.garbage.pages.insert(range);
  }
  return list.deltas_size() % 2 == 0;
}

bool parse_root_block(const std::string& bytes, ObjectRoot& root) {
  proto::ObjectRootBlock block;
  if (!block.ParseFromString(bytes)) return false;
  root.next_page_number = std::max(block.next_page_number(), kFirstPageNumber);
  if (root.next_page_number > kMaxNextPageNumber) return false;
  if (block.last_partition() > kMaxPartition) return false;
  root.last_partition = block.last_partition();
  std::optional<TreeNode> node =
      TreeNode::parse(std::move(*block.mutable_root_node()), root.next_page_number);
  if (!node) return false;
  root.node = std::move(*node);
  if (block.exists() || !block.header().empty()) root.header = std::move(*block.mutable_header());
  root.change_counter = block.change_counter();
  root.loss_count = block.loss_count();
  for (const auto& range : block.lost_keys()) {
    if (std::max(range.begin().size(), range.end().size()) > Object::kMaxKeySize) return false;
    root.lost_keys.push_back({range.begin(), range.end()});
  }
  const Range overflow_pages{block.overflow_begin_page(), block.overflow_end_page()};
  if (!overflow_pages.is_empty()) {
    if (!are_valid_pages(overflow_pages, root.next_page_number)) return false;
    if (overflow_pages.get_length() > kMaxOverflowPageCount) return false;
    root.garbage.overflow_pages = overflow_pages;
  }
  if (!decode_garbage(block.garbage(), root)) return false;
  root.inline_garbage = root.garbage.pages;
  return true;
}

// The page numbers of the object are unknown, so the new ones are far from them, and depend on the version.
ObjectRoot make_lost_root(const block::VersionedValue& block) {
  constexpr uint64_t kChoiceCount = kPageNumberCount / 4 / kLostPageNumberCount;
  const uint64_t choice =
      kChoiceCount + (block.version.epoch + block.version.counter + block.loss_count) % kChoiceCount;
  return {.version = block.version,
          .next_page_number = choice * kLostPageNumberCount,
          .lost_keys = {LostKeyRange()},
          .loss_count = block.loss_count};
}

// A root block from before a loss may be outdated, and a page number must never get a second value.
void skip_lost_page_numbers(ObjectRoot& root, uint32_t loss_count) {
  if (loss_count <= root.loss_count || root.is_deleted) return;
  skip_page_numbers(root, kLostPageNumberCount);
  root.loss_count = loss_count;
}

}  // namespace

Task<ObjectRoot> read_object_root(block::VersionedStore& store, ObjectId id) {
  const block::VersionedValue block = co_await store.read(get_block_key(id, kRootBlock));
  ObjectRoot root;
  root.version = block.version;
  root.is_deleted = !block.value && block.version != block::Version{};
  if (block.value && !parse_root_block(*block.value, root)) co_return make_lost_root(block);
  // The first leader creates the region table, so its absence after a loss does not mean a new file system.
  if (!block.value && id == kRegionTableObject && block.loss_count > 0) co_return make_lost_root(block);

  const Range overflow_pages = root.garbage.overflow_pages;
  for (PageId page_id = overflow_pages.begin; page_id < overflow_pages.end; ++page_id) {
    const block::VersionedValue page = co_await store.read(get_block_key(id, page_id));
    // An overflow page is deleted only after all garbage, so the rest of the list is obsolete too.
    if (!page.value) break;
    proto::PageRangeList list;
    if (!list.ParseFromString(*page.value) || !decode_garbage(list, root)) break;
  }
  skip_lost_page_numbers(root, block.loss_count);
  co_return root;
}

Task<Result<TreeNode>> read_tree_page(block::VersionedStore& store, ObjectId id, PageId page_id,
                                      uint8_t level, PageNumber end_page_number) {
  block::VersionedValue page = co_await store.read(get_block_key(id, page_id));
  if (!page.value) co_return make_block_error(id, page_id, "missing");
  std::optional<TreeNode> node = TreeNode::parse(std::move(*page.value), end_page_number);
  if (!node || node->get_level() != level || node->get_entry_count() == 0) {
    co_return make_block_error(id, page_id, "malformed");
  }
  co_return std::move(*node);
}

void skip_page_numbers(ObjectRoot& root, uint64_t count) {
  const Range numbers{root.next_page_number, root.next_page_number + count};
  root.next_page_number = numbers.end;
  const Partition last_partition = GYREFS_GUARD(partition_window) ? root.last_partition : kHomePartition;
  for (Partition partition = 0; partition <= last_partition; ++partition) {
    root.garbage.pages.insert(make_page_ids(partition, numbers));
    root.inline_garbage.insert(make_page_ids(partition, numbers));
  }
}

Task<> erase_pages(ObjectContext& context, ObjectId id, std::vector<Range> page_ids) {
  std::vector<std::vector<Range>> requests;
  for (const Range& range : page_ids) {
    if (requests.empty() || requests.back().size() == kMaxRangesPerBlock ||
        get_partition(requests.back().front().begin) != get_partition(range.begin)) {
      requests.emplace_back();
    }
    requests.back().push_back(range);
  }
  co_await run_for_each_index(
      context.environment.runtime, requests.size(), kMaxWritesPerObject, [&](size_t index) -> Task<> {
        const block::BlockKey key = get_block_key(id, requests[index].front().begin);
        const Semaphore::Permit slot = co_await context.request_slots.acquire();
        co_await context.store.erase(key.space, key.owner, std::move(requests[index]));
      });
}

Task<> erase_object(ObjectContext& context, ObjectId id, Partition last_partition) {
  std::vector<Range> page_ids;
  for (Partition partition = 0; partition <= last_partition; ++partition)
    page_ids.push_back(make_page_ids(partition, {0, kPageNumberCount}));
  return erase_pages(context, id, std::move(page_ids));
}

std::string serialize_object_root(const ObjectRoot& root) {
  proto::ObjectRootBlock block;
  block.set_exists(root.header == "");
  block.set_header(root.header.value_or(""));
  block.set_change_counter(root.change_counter);
  block.set_root_node(root.node.serialize());
  if (root.next_page_number != kFirstPageNumber) block.set_next_page_number(root.next_page_number);
  block.set_last_partition(root.last_partition);
  if (!root.inline_garbage.is_empty())
    *block.mutable_garbage() = encode_ranges(root.inline_garbage.get_ranges());
  block.set_overflow_begin_page(root.garbage.overflow_pages.begin);
  block.set_overflow_end_page(root.garbage.overflow_pages.end);
  for (const LostKeyRange& range : root.lost_keys) {
    proto::ObjectRootBlock::KeyRange& message = *block.add_lost_keys();
    message.set_begin(range.begin);
    message.set_end(range.end);
  }
  block.set_loss_count(root.loss_count);
  return block.SerializeAsString();
}

std::string serialize_overflow_page(std::span<const Range> ranges) {
  return encode_ranges(ranges).SerializeAsString();
}

}  // namespace gyrefs::storage
