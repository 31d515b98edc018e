#include "storage/object_inspection.h"

#include <absl/strings/str_cat.h>

#include "storage/concurrency.h"
#include "storage/object_blocks.h"

namespace gyrefs::storage {
namespace {

constexpr size_t kMaxPageReads = 32;

// A depth-first traversal of one stored tree.
struct TreeInspector {
  void report_error(PageId page_id, const char* description) {
    inspection.errors.push_back(absl::StrCat("block ", page_id, " of object ", id, " ", description));
  }

  void add_lost_keys(std::string_view begin_key, std::optional<std::string_view> end_key) {
    inspection.lost_keys.push_back(LostKeyRange::make_for_page(begin_key, end_key.value_or("")));
  }

  // The keys of `node` must be in [begin_key, end_key).
  Task<> inspect_node(PageId page_id, const TreeNode& node, std::string_view begin_key,
                      std::optional<std::string_view> end_key) {
    const size_t count = node.get_entry_count();
    const size_t first_key_index = node.is_leaf() ? 0 : 1;
    if (first_key_index < count && (node.get_entry(first_key_index).key < begin_key ||
                                    (end_key && node.get_entry(count - 1).key >= *end_key))) {
      report_error(page_id, "has a key outside the range that its parent assigns");
      add_lost_keys(begin_key, end_key);
      co_return;
    }
    if (node.is_leaf()) {
      for (size_t index = 0; index < count; ++index) {
        const EntryView entry = node.get_entry(index);
        visit_entry({std::string(entry.key), std::string(entry.value)});
      }
      co_return;
    }

    std::vector<Result<TreeNode>> children(count);
    co_await run_for_each_index(runtime, count, kMaxPageReads, [&](size_t index) -> Task<> {
      children[index] =
          co_await read_tree_page(store, id, node.get_child(index), node.get_level() - 1, end_page_number);
    });
    for (size_t index = 0; index < count; ++index) {
      const PageId child_id = node.get_child(index);
      const std::string_view child_begin = index == 0 ? begin_key : node.get_entry(index).key;
      const auto child_end = index + 1 == count ? end_key : node.get_entry(index + 1).key;
      if (!mark_reachable(child_id)) {
        add_lost_keys(child_begin, child_end);
      } else if (!children[index].ok()) {
        inspection.errors.emplace_back(children[index].status().message());
        add_lost_keys(child_begin, child_end);
      } else {
        co_await inspect_node(child_id, *children[index], child_begin, child_end);
      }
    }
  }

  // Returns false if the page was reached before.
  bool mark_reachable(PageId page_id) {
    const Range page{page_id, page_id + 1};
    if (inspection.reachable_pages.overlaps(page)) {
      report_error(page_id, "has two parents");
      return false;
    }
    if (inspection.garbage_pages.overlaps(page)) report_error(page_id, "is reachable but listed as garbage");
    if (get_partition(page_id) > last_partition)
      report_error(page_id, "is in a partition that the root block does not list");
    inspection.reachable_pages.insert(page);
    return true;
  }

  Runtime& runtime;
  block::VersionedStore& store;
  ObjectId id;
  PageNumber end_page_number;
  Partition last_partition;
  std::function<void(ObjectEntry)> visit_entry;
  ObjectInspection& inspection;
};

}  // namespace

Task<ObjectInspection> inspect_object(Runtime& runtime, block::VersionedStore& store, ObjectId id,
                                      std::function<void(ObjectEntry)> visit_entry) {
  ObjectInspection inspection;
  const ObjectRoot root = co_await read_object_root(store, id);
  inspection.lost_keys = root.lost_keys;
  if (!root.header && !root.lost_keys.empty())
    inspection.errors.push_back(absl::StrCat("block ", kRootBlock, " of object ", id, " is malformed"));
  inspection.exists = root.header.has_value();
  inspection.header = root.header.value_or("");
  inspection.depth = root.node.get_level();
  inspection.garbage_pages = root.garbage.pages;
  inspection.garbage_pages.insert(root.garbage.overflow_pages);

  if (!visit_entry) visit_entry = [&](ObjectEntry entry) { inspection.entries.push_back(std::move(entry)); };
  TreeInspector inspector{
      runtime, store, id, root.next_page_number, root.last_partition, std::move(visit_entry), inspection};
  co_await inspector.inspect_node(kRootBlock, root.node, "", std::nullopt);
  co_return inspection;
}

Task<std::map<ObjectId, std::vector<block::BlockKey>>> list_object_blocks(block::VersionedStore& store) {
  std::map<ObjectId, std::vector<block::BlockKey>> keys;
  for (const block::KeySpace space : {block::KeySpace::kObject, block::KeySpace::kObjectPage}) {
    for (const block::BlockKey& key : co_await store.list_keys(space))
      keys[get_object_id(key)].push_back(key);
  }
  co_return keys;
}

}  // namespace gyrefs::storage
