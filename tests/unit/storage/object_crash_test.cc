#include <absl/strings/str_cat.h>

#include <deque>

#include "simulator/disabled_guard.h"
#include "simulator/seeds.h"
#include "storage/object_inspection.h"
#include "storage_fixture.h"

namespace gyrefs::storage {
namespace {

struct ModelObject {
  std::optional<std::string> header;
  std::map<std::string, std::string> entries;

  bool operator==(const ModelObject&) const = default;
};

// The resulting state of each object that a transaction changed.
struct ModelTransaction {
  std::map<ObjectId, ModelObject> objects;
  std::optional<ObjectId> cleanup_id;
};

// Two nodes run random transactions, hand objects over and crash. Every recovery must yield a prefix of the
// crashed node's transactions that includes the durable ones, and must leak no block.
class ObjectCrashScenario : public StorageFixture {
 public:
  using StorageFixture::StorageFixture;

  // Returns a description of the first violation, or an empty string.
  Task<std::string> run() {
    config.page_size = simulator.get_random_bool(0.8) ? 256 : 2048;
    config.page_cache_size = 256 << simulator.get_random_below(12);
    config.log_size = 1024 << simulator.get_random_below(8);
    if (simulator.get_random_bool(0.3)) store.set_congestion(256 << simulator.get_random_below(4), 0.3);
    store.set_set_count(1 + simulator.get_random_below(6));
    config.pages_per_partition = 1 << simulator.get_random_below(3);
    store.set_page_filter([this, probability = 0.25 * static_cast<double>(simulator.get_random_below(4))](
                              block::ReplicaSetId) { return !simulator.get_random_bool(probability); });
    key_count_ = 10 << simulator.get_random_below(7);
    for (Slot& slot : slots_) slot.id = next_object_id_++;
    for (Node& node : nodes_) start_node(node);
    for (int round = 0; round < 6 && violation_.empty(); ++round) {
      co_await simulator.sleep_for(simulator.get_random_duration(0ms, 100ms));
      Node& node = nodes_[simulator.get_random_below(nodes_.size())];
      co_await crash_and_recover(node);
      start_node(node);
    }
    for (Node& node : nodes_) co_await crash_and_recover(node);
    co_await check_all_objects();
    for (const std::string& violation : store.get_violations()) check(false, violation);
    co_return violation_;
  }

 private:
  struct Node {
    Incarnation incarnation = kNoIncarnation;
    std::unique_ptr<ObjectStore> objects;
    // The transactions that are not known to be durable, and the number of earlier ones.
    std::deque<ModelTransaction> pending;
    uint64_t durable_count = 0;
    std::set<ObjectId> durable_cleanup_ids;
    std::unique_ptr<TaskGroup> tasks;
  };

  struct Slot {
    ObjectId id = 0;
    bool is_new = true;
    bool is_busy = false;
    bool is_removed = false;
    Node* owner = nullptr;
    Object* object = nullptr;
    // The owner's transaction count after its last change of the object.
    uint64_t transaction_count = 0;
    ModelObject state;
  };

  void check(bool condition, std::string_view description) {
    if (!condition && violation_.empty()) violation_ = description;
  }

  void start_node(Node& node) {
    node = Node{.incarnation = next_incarnation_++, .tasks = std::make_unique<TaskGroup>(environment.tasks)};
    node.objects =
        std::make_unique<ObjectStore>(environment.with_tasks(*node.tasks), store, node.incarnation);
    for (int worker = 0; worker < 3; ++worker) node.tasks->spawn(run_worker(node));
  }

  void mark_durable(Node& node, uint64_t transaction_count) {
    for (; node.durable_count < transaction_count; ++node.durable_count, node.pending.pop_front()) {
      for (const auto& [id, state] : node.pending.front().objects) durable_objects_[id] = state;
      if (node.pending.front().cleanup_id) node.durable_cleanup_ids.insert(*node.pending.front().cleanup_id);
    }
  }

  // Returns an open object for the exclusive use of the caller, or nullptr.
  Task<Slot*> acquire_slot(Node& node) {
    Slot& slot = slots_[simulator.get_random_below(slots_.size())];
    if (slot.is_busy || (slot.owner != nullptr && slot.owner != &node)) co_return nullptr;
    slot.is_busy = true;
    slot.owner = &node;
    if (std::exchange(slot.is_new, false)) slot.object = node.objects->open_new(slot.id);
    if (slot.object == nullptr) {
      const Result<Object*> object = co_await node.objects->open(slot.id);
      check(object.ok(), object.status().ToString());
      slot.object = object.value_or(nullptr);
    }
    co_return slot.object != nullptr ? &slot : nullptr;
  }

  // A removed object is replaced by a new one.
  void release_ownership(Slot& slot) {
    if (slot.is_removed) {
      slot = {.id = next_object_id_++};
    } else {
      slot = {.id = slot.id, .is_new = false, .state = durable_objects_[slot.id]};
    }
  }

  Task<> run_worker(Node& node) {
    while (true) {
      co_await simulator.sleep_for(simulator.get_random_duration(0us, 500us));
      const uint64_t transaction_count = node.durable_count + node.pending.size();
      if (simulator.get_random_bool(0.03)) {
        co_await (simulator.get_random_bool(0.2) ? node.objects->checkpoint_all()
                                                 : node.objects->wait_until_durable());
        mark_durable(node, transaction_count);
      }
      co_await node.objects->wait_for_space();
      std::vector<Slot*> slots;
      for (uint64_t count = 1 + simulator.get_random_below(2); count > 0; --count) {
        if (Slot* slot = co_await acquire_slot(node)) slots.push_back(slot);
      }
      for (Slot* slot : slots) co_await check_reads(*slot);
      if (!slots.empty() && simulator.get_random_bool(0.8)) co_await run_transaction(node, slots);
      for (Slot* slot : slots) {
        if (slot->is_removed || simulator.get_random_bool(0.1)) {
          co_await node.objects->close(slot->object);
          mark_durable(node, slot->transaction_count);
          release_ownership(*slot);
        }
        slot->is_busy = false;
      }
    }
  }

  std::string make_key() {
    const uint64_t number = simulator.get_random_below(key_count_);
    return number == 0 ? "" : absl::StrCat(number, std::string(number % 23 == 0 ? 290 : 3, 'k'));
  }

  Task<> check_reads(Slot& slot) {
    const Mutex::Permit permit = co_await slot.object->lock();
    const auto& [header, entries] = slot.state;
    check(slot.object->exists() == header.has_value() && slot.object->get_header() == header.value_or(""),
          "the header differs");
    const std::string begin = make_key();
    const std::string end = make_key();
    const Result<std::optional<std::string>> value = co_await slot.object->get(begin);
    check(value.ok() && (entries.contains(begin) ? *value == entries.at(begin) : !*value), "get differs");

    const size_t max_count = simulator.get_random_below(20);
    const Result<std::vector<ObjectEntry>> scanned = co_await slot.object->scan(begin, end, max_count);
    auto expected = entries.lower_bound(begin);
    size_t count = 0;
    for (; count < max_count && expected != entries.end() && expected->first < end; ++count, ++expected) {
      check(scanned.ok() && count < scanned->size() && (*scanned)[count].key == expected->first &&
                (*scanned)[count].value == expected->second,
            "scan differs");
    }
    check(scanned.ok() && scanned->size() == count, "scan returns too many entries");
  }

  void add_random_operations(Transaction& transaction, Slot& slot, ModelObject& state) {
    if (!state.header || simulator.get_random_bool(0.3)) {
      state.header = make_random_bytes(simulator.get_random_below(40));
      transaction.set_header(*slot.object, *state.header);
    }
    if (simulator.get_random_bool(0.05)) {
      for (auto entry = state.entries.lower_bound(make_key()); entry != state.entries.end();) {
        transaction.erase(*slot.object, entry->first);
        entry = state.entries.erase(entry);
      }
    }
    for (uint64_t count = 1 + simulator.get_random_below(simulator.get_random_bool(0.2) ? 80 : 4); count > 0;
         --count) {
      const std::string key = make_key();
      if (simulator.get_random_bool(0.3)) {
        state.entries.erase(key);
        transaction.erase(*slot.object, key);
      } else {
        state.entries[key] =
            make_random_bytes(simulator.get_random_below(simulator.get_random_bool(0.02) ? 900 : 60));
        transaction.put(*slot.object, key, state.entries[key]);
      }
    }
    if (simulator.get_random_bool(0.01)) {
      state = {};
      transaction.remove(*slot.object);
    }
  }

  Task<> run_transaction(Node& node, std::vector<Slot*> slots) {
    Transaction transaction;
    ModelTransaction model;
    std::vector<Mutex::Permit> permits;
    for (Slot* slot : slots) {
      permits.push_back(co_await slot->object->lock());
      add_random_operations(transaction, *slot, model.objects[slot->id] = slot->state);
    }
    if (simulator.get_random_bool(0.1))
      transaction.request_cleanup(model.cleanup_id.emplace(slots.front()->id));
    const Status status = co_await node.objects->apply(std::move(transaction));
    check(status.ok(), status.ToString());
    node.pending.push_back(model);
    for (Slot* slot : slots) {
      slot->state = model.objects[slot->id];
      slot->is_removed = !slot->state.header;
      slot->transaction_count = node.durable_count + node.pending.size();
    }
  }

  Task<ModelObject> read_stored_object(ObjectId id) {
    const ObjectInspection inspection = co_await inspect_object(environment.runtime, store, id);
    for (const std::string& error : inspection.errors) check(false, error);
    ModelObject object;
    if (inspection.exists) object.header = inspection.header;
    for (const ObjectEntry& entry : inspection.entries) object.entries[entry.key] = entry.value;
    auto blocks_by_object = co_await list_object_blocks(store);
    for (const block::BlockKey& key : blocks_by_object[id]) {
      const bool is_listed =
          inspection.reachable_pages.find_range(key.index) || inspection.garbage_pages.find_range(key.index);
      check(key.index == 0 ? inspection.exists : is_listed, "a block is leaked");
    }
    co_return object;
  }

  Task<> crash_and_recover(Node& node) {
    node.tasks->cancel();
    node.objects.reset();
    for (uint64_t remaining_count = 1 + simulator.get_random_below(2); remaining_count > 0;) {
      const std::optional<Status> status =
          co_await run_until_crash(replay_metadata_log(environment, store, node.incarnation, ++epoch_),
                                   simulator.get_random_bool(0.7) ? 50ms : 100s);
      if (!status) continue;
      check(status->ok(), status->ToString());
      --remaining_count;
    }

    std::map<ObjectId, ModelObject> recovered;
    for (const Slot& slot : slots_) {
      if (slot.owner == &node) recovered[slot.id] = co_await read_stored_object(slot.id);
    }
    const auto is_durable = [&](const auto& entry) { return durable_objects_[entry.first] == entry.second; };
    while (!std::ranges::all_of(recovered, is_durable) && !node.pending.empty()) {
      mark_durable(node, node.durable_count + 1);
    }
    check(std::ranges::all_of(recovered, is_durable),
          "the recovered state is not a prefix of the transactions");
    const std::set<ObjectId> cleanup_set =
        co_await read_cleanup_set(environment, store, node.incarnation, epoch_);
    check(std::ranges::includes(cleanup_set, node.durable_cleanup_ids), "a cleanup request is lost");
    for (Slot& slot : slots_) {
      if (slot.owner != &node) continue;
      slot.is_removed = slot.is_removed && !recovered[slot.id].header;
      release_ownership(slot);
    }
  }

  Task<> check_all_objects() {
    store.set_surface_probability(1);
    for (ObjectId id = 1; id < next_object_id_; ++id) {
      const ModelObject stored = co_await read_stored_object(id);
      check(stored == durable_objects_[id], "the final state differs");
    }
  }

  std::array<Slot, 5> slots_;
  std::map<ObjectId, ModelObject> durable_objects_;
  uint64_t key_count_ = 0;
  ObjectId next_object_id_ = 1;
  Incarnation next_incarnation_ = 1;
  Epoch epoch_ = 0;
  std::string violation_;
  std::array<Node, 2> nodes_;
};

TEST(ObjectCrashTest, MatchesTheModelAndLeaksNoBlock) {
  std::map<std::string, uint64_t> probe_counts{{"probe_checkpoint_step", 0},
                                               {"probe_garbage_overflow", 0},
                                               {"probe_log_resealed", 0},
                                               {"probe_replay_change_applied", 0},
                                               {"probe_replay_change_skipped", 0},
                                               {"probe_replay_removal", 0},
                                               {"probe_sealed_log_trimmed", 0},
                                               {"probe_partitioned_page", 0},
                                               {"probe_step_in_target_partition", 0},
                                               {"probe_step_without_target_partition", 0}};
  for (const uint64_t seed : list_seeds(1, 150)) {
    ObjectCrashScenario scenario(seed);
    ASSERT_EQ(scenario.simulator.run(scenario.run()), "") << "seed " << seed;
    for (auto& [name, count] : probe_counts) count += scenario.simulator.get_counter_total(name);
  }
  expect_probe_coverage(probe_counts);
}

TEST(ObjectCrashTest, DetectsASkippedCloseMarker) {
  const DisabledGuard guard("close_marker");
  std::string violation;
  for (uint64_t seed = 1; seed <= 50 && violation.empty(); ++seed) {
    ObjectCrashScenario scenario(seed);
    violation = scenario.simulator.run(scenario.run());
  }
  EXPECT_NE(violation, "");
}

}  // namespace
}  // namespace gyrefs::storage
