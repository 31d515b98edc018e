// Parses one B+tree page, and then reads and changes an object with an arbitrary root block and pages.

#include "fuzz_input.h"
#include "proto/storage.pb.h"
#include "storage/tree_node.h"
#include "unit/storage/memory_store.h"

namespace gyrefs {
namespace {

constexpr ObjectId kObjectId = 5;

void check_page(const std::string& bytes) {
  const std::optional<storage::TreeNode> node = storage::TreeNode::parse(bytes, 16);
  if (!node) return;
  const std::string stored_bytes = node->serialize();
  // Space reservations rely on this bound.
  GYREFS_CHECK(stored_bytes.size() <= node->get_serialized_size());
  const storage::TreeNode copy = storage::TreeNode::parse(stored_bytes, 16).value();
  std::string format_1_bytes(1, static_cast<char>(node->get_level()));
  GYREFS_CHECK(copy.get_level() == node->get_level() && copy.get_entry_count() == node->get_entry_count());
  for (size_t index = 0; index < node->get_entry_count(); ++index) {
    GYREFS_CHECK(copy.get_entry(index).key == node->get_entry(index).key &&
                 copy.get_entry(index).value == node->get_entry(index).value);
    GYREFS_CHECK(node->find_lower_bound(node->get_entry(index).key) == index);
    storage::append_entry(format_1_bytes, node->get_entry(index));
  }
  // Without the flag of the delta encoding, a node has exactly one encoding.
  GYREFS_CHECK(bytes.front() != format_1_bytes.front() || bytes == format_1_bytes);
}

void store_object(FuzzInput& input, storage::MemoryStore& store) {
  proto::ObjectRootBlock root;
  root.set_exists(true);
  root.set_next_page_number(16 - input.consume_number());
  root.set_root_node(input.consume_tree_page());
  for (size_t count = input.consume_count(4); count > 0; --count) {
    root.mutable_garbage()->add_deltas(input.consume_number());
  }
  root.set_overflow_begin_page(input.consume_number());
  root.set_overflow_end_page(input.consume_number());
  store.get_blocks()[{block::KeySpace::kObject, kObjectId, 0}] = {{0, 1}, input.damage(root)};
  for (storage::PageId page_id = input.consume_count(6); page_id > 0; --page_id) {
    store.get_blocks()[{block::KeySpace::kObject, kObjectId, page_id}] = {{0, 1}, input.consume_tree_page()};
  }
}

// Damage that no read has visited can affect a later read, so only a tree that `is_readable` must act as a
// map.
Task<Status> change_key(storage::ObjectStore& objects, storage::Object& object, bool is_readable,
                        FuzzInput& input) {
  const Mutex::Permit permit = co_await object.lock();
  // Callers continue a scan after its last key, so keys out of order would make them loop.
  const std::string key = input.consume_key();
  CO_ASSIGN_OR_RETURN(const auto entries, co_await object.scan(key, "~", 1000));
  GYREFS_CHECK(entries.empty() || entries.front().key >= key);
  GYREFS_CHECK(std::ranges::adjacent_find(entries, std::greater_equal(), &storage::ObjectEntry::key) ==
               entries.end());

  std::optional<std::string> value;
  if (input.ConsumeBool()) value.emplace(input.consume_count(200), 'v');
  storage::Transaction transaction;
  value ? transaction.put(object, key, *value) : transaction.erase(object, key);
  CO_RETURN_IF_ERROR(co_await objects.apply(std::move(transaction)));
  CO_ASSIGN_OR_RETURN(const auto stored_value, co_await object.get(key));
  GYREFS_CHECK(!is_readable || stored_value == value);
  co_return Status();
}

Task<Status> use_object(Environment environment, storage::MemoryStore& store, FuzzInput& input) {
  storage::ObjectStore objects(environment, store, 1);
  CO_ASSIGN_OR_RETURN(storage::Object* const object, co_await objects.open(kObjectId));
  const bool is_readable =
      (co_await object->scan("", std::string(storage::Object::kMaxKeySize + 1, '\xff'), SIZE_MAX)).ok();
  for (size_t count = input.consume_count(16); count > 0; --count) {
    const Status status = co_await change_key(objects, *object, is_readable, input);
    GYREFS_CHECK(status.ok() || !is_readable);
    if (!status.ok()) co_return status;
  }
  co_await objects.close(object);
  co_return Status();
}

}  // namespace

void run_fuzz_case(FuzzInput& input) {
  check_page(std::string(input.get_all_bytes()));
  Simulator simulator(1, {.page_size = 128});
  storage::MemoryStore store(simulator);
  store_object(input, store);
  const Status status = simulator.run(use_object(simulator.get_environment(), store, input));
  GYREFS_CHECK(status.ok() || has_error(status, EIO));
}

}  // namespace gyrefs
