#include "storage/object_store.h"

#include <absl/strings/str_cat.h>

#include "base/check.h"
#include "base/invariant.h"
#include "proto/storage.pb.h"
#include "runtime/backoff.h"
#include "runtime/combinators.h"
#include "storage/concurrency.h"
#include "storage/object_state.h"

namespace gyrefs::storage {
namespace {

// Half of the request slots, so that a close does not queue behind a background checkpoint of many objects.
constexpr size_t kMaxBackgroundCheckpoints = kMaxObjectRequests / 2;

// Upper bound of the bytes that a record, a change, a page or a root block takes beyond its contents: in the
// block server's log, in a close marker, and in a list of garbage.
constexpr uint64_t kBlockOverhead = 96;

// Upper bound of the size of a typical proto::AccountUsage.
constexpr uint64_t kUsageEntrySize = 32;

// The change of one object in a transaction, with the pages that it needs.
struct PreparedChange {
  ObjectState* state;
  std::vector<Operation> operations;
  uint64_t operation_bytes;
  PinnedPages pins;
  // It changes the tree of an object with several partitions, so no call has reserved the space of its pages.
  bool needs_partition = false;
  // The partition of the pages that it changes, unless it is deferred.
  std::optional<Partition> partition = kHomePartition;

  bool is_deferred() const { return !partition; }
};

// Returns once every path is pinned. The caller has not suspended since.
Task<Status> pin_all_paths(std::vector<PreparedChange>& changes) {
  // A checkpoint during a read turns mutable pages into evictable ones, so the last pass must not suspend.
  for (bool has_suspended = true; std::exchange(has_suspended, false);) {
    for (PreparedChange& change : changes) {
      Tree& tree = change.state->get_tree();
      MissingPages missing = tree.pin_paths(change.operations, change.pins);
      if (missing.empty()) continue;
      has_suspended = true;
      CO_RETURN_IF_ERROR(co_await tree.read_pages(std::move(missing), change.pins));
    }
  }
  co_return Status();
}

using SpaceDemands = absl::InlinedVector<block::SpaceDemand, 6>;

// Adds the space for the pinned `change` in its object. A checkpoint writes a copy of each pinned page before
// it deletes the page. The change is deferred if its partition accepts no pages, or if `is_space_short` and
// the copies are larger than those of a step.
void add_space_demands(PreparedChange& change, bool is_space_short, SpaceDemands& demands) {
  const PartitionSelector& partitions = change.state->get_partitions();
  const auto add_demand = [&](Partition partition, uint64_t copied_bytes) {
    demands.push_back(
        make_space_demand(change.state->get_id(), partition,
                          kBlockOverhead + estimate_stored_size(change.operation_bytes) + copied_bytes));
  };
  const auto get_copy_size = [](const TreeNode& page) { return kBlockOverhead + page.get_serialized_size(); };
  uint64_t copied_bytes = 0;
  for (const auto& [page_id, page] : change.pins) copied_bytes += get_copy_size(*page);
  // A step ends with the operation that exceeds its size.
  const uint64_t max_step_bytes = 2 * partitions.get_step_size();
  if ((is_space_short && copied_bytes > max_step_bytes) ||
      (change.needs_partition && change.partition && !partitions.accepts_pages(*change.partition))) {
    change.partition.reset();
  }
  if (change.partition) {
    add_demand(*change.partition, copied_bytes);
    // The root block, and its list of garbage.
    if (change.partition != kHomePartition) add_demand(kHomePartition, sizeof(Range) * change.pins.size());
    return;
  }
  // If no partition accepts the pages of a step, they stay in their own.
  std::map<Partition, uint64_t> bytes_by_partition{{kHomePartition, 0}};
  const Tree& tree = change.state->get_tree();
  if (tree.has_mutable_pages()) bytes_by_partition[tree.get_target_partition().value_or(kHomePartition)] = 0;
  for (const auto& [page_id, page] : change.pins)
    bytes_by_partition[get_partition(page_id)] += get_copy_size(*page);
  for (const auto& [partition, byte_count] : bytes_by_partition)
    add_demand(partition, std::min(byte_count, max_step_bytes));
}

// Returns the space for the pinned `changes` in their objects and in the ring of `owner`.
SpaceDemands list_space_demands(std::vector<PreparedChange>& changes, Incarnation owner,
                                size_t cleanup_id_count, size_t account_count, bool is_space_short) {
  SpaceDemands demands;
  // An id or an account is in the record, and then in the snapshot.
  uint64_t logged_bytes =
      kBlockOverhead + 3 * sizeof(ObjectId) * cleanup_id_count + kUsageEntrySize * account_count;
  for (PreparedChange& change : changes) {
    add_space_demands(change, is_space_short, demands);
    logged_bytes += kBlockOverhead + change.operation_bytes;
  }
  demands.push_back({block::KeySpace::kMetadataLog, owner, logged_bytes});
  return demands;
}

}  // namespace

Object::Object(std::unique_ptr<ObjectState> state, RecoveryLog& log) : state_(std::move(state)), log_(log) {}
Object::~Object() = default;

ObjectId Object::get_id() const { return state_->get_id(); }
bool Object::exists() const { return state_->exists(); }
uint32_t Object::get_loss_count() const { return state_->get_loss_count(); }
const std::string& Object::get_header() const { return state_->get_header(); }
Task<Mutex::Permit> Object::lock() { return mutex_.acquire(); }

Task<> Object::wait_for_tree() {
  while (state_->has_deferred_operations()) co_await checkpoint_finished_.wait();
}

template <typename T>
Task<T> Object::read_tree(Task<T> read) {
  if (!state_->has_deferred_operations() && !state_->has_deferred_loss()) return read;
  return [](Object& object, Task<T> delayed_read) -> Task<T> {
    co_await object.wait_for_tree();
    if (object.state_->has_deferred_loss()) co_return make_error(EIO, "a checkpoint has dropped a page");
    co_return co_await delayed_read;
  }(*this, std::move(read));
}

Task<Result<std::optional<std::string>>> Object::get(std::string key) {
  return read_tree(state_->get_tree().get(std::move(key)));
}

Task<Result<std::vector<ObjectEntry>>> Object::scan(std::string begin, std::string end, size_t max_count) {
  return read_tree(state_->get_tree().scan(std::move(begin), std::move(end), max_count));
}

Task<Status> Object::visit_lower_bounds(std::span<const std::string> keys, LowerBoundVisitor visit) {
  return read_tree(state_->get_tree().visit_lower_bounds(keys, std::move(visit)));
}

bool Object::is_in_memory(std::string_view key) const { return state_->get_tree().is_in_memory(key); }

Task<Status> Object::prefetch_scans(std::vector<std::string> begins, std::string end) {
  return read_tree(state_->get_tree().prefetch_scans(std::move(begins), std::move(end)));
}

bool Object::has_unreadable_page() const {
  return state_->get_tree().has_unreadable_page() || state_->has_deferred_loss();
}

Task<> Object::drop_unreadable_pages() {
  co_await wait_for_tree();
  co_await state_->drop_unreadable_pages();
}

const LostKeys& Object::get_lost_keys() const { return state_->get_lost_keys(); }

Task<> Object::wait_until_durable() { co_await log_.wait_until_durable(last_position_); }

ObjectStore::ObjectStore(const Environment& environment, block::VersionedStore& store, Incarnation owner)
    : context_(std::make_unique<ObjectContext>(environment, store)),
      owner_(owner),
      log_(environment, store, block::KeySpace::kMetadataLog, owner),
      tasks_(environment.tasks) {}

ObjectStore::~ObjectStore() = default;

Task<Result<Object*>> ObjectStore::open(ObjectId id) {
  const bool was_open = objects_.contains(id);
  ObjectRoot root = co_await read_object_root(context_->store, id);
  if (was_open || objects_.contains(id))
    co_return make_error(EBUSY, absl::StrCat("object ", id, " is already open"));
  const std::shared_ptr<Object> object =
      add_object(std::make_unique<ObjectState>(*context_, id, std::move(root)));
  start_garbage_collection(object);
  co_return object.get();
}

Object* ObjectStore::open_new(ObjectId id) {
  return add_object(std::make_unique<ObjectState>(*context_, id, ObjectRoot{})).get();
}

std::shared_ptr<Object> ObjectStore::add_object(std::unique_ptr<ObjectState> state) {
  auto object = std::make_shared<Object>(std::move(state), log_);
  GYREFS_CHECK(objects_.emplace(object->get_id(), object).second);
  return object;
}

Task<> ObjectStore::close(Object* object) {
  const ObjectId id = object->get_id();
  do {
    while (object->state_->is_dirty()) {
      const auto finished = std::make_shared<Event>();
      tasks_.spawn(set_event_after(checkpoint_object(objects_.at(id)), finished));
      co_await finished->wait();
    }
    const bool needs_marker = std::exchange(object->needs_close_marker_, false) &&
                              object->last_position_ > log_.get_trimmed_position() &&
                              GYREFS_GUARD(close_marker);
    if (needs_marker) {
      pending_closed_ids_.push_back(id);
      // Replaying a removal is harmless, so the marker of a removed object only saves work and can wait.
      if (!object->state_->is_removed()) {
        proto::MetadataRecord record;
        object->last_position_ = append_record(record);
      }
    }
    co_await object->wait_until_durable();
  } while (object->needs_close_marker_);
  // A replay of this log ignores the object if its changes are trimmed, or precede a durable close marker.
  const bool has_marker =
      object->last_change_position_ < object->last_position_ && object->is_durable(object->last_position_);
  const bool is_trimmed = object->last_change_position_ <= log_.get_trimmed_position();
  GYREFS_CHECK_INVARIANT(
      I9, !object->state_->is_dirty() && (has_marker || is_trimmed || object->state_->is_removed()));
  objects_.erase(id);
}

Task<> ObjectStore::wait_for_space() {
  const Config& config = context_->environment.config;
  while (is_checkpointing_ && (log_.get_used_bytes() >= config.log_size ||
                               context_->cache.get_dirty_bytes() >= config.page_cache_size)) {
    co_await checkpoint_finished_.wait();
  }
}

Task<Status> ObjectStore::apply(Transaction transaction) {
  CO_RETURN_IF_ERROR(transaction.status_);
  if (transaction.changes_.empty() && transaction.cleanup_ids_.empty() &&
      transaction.usage_changes_.is_empty())
    co_return Status();

  std::vector<PreparedChange> prepared_changes;
  prepared_changes.reserve(transaction.changes_.size());
  for (const auto& [id, change] : transaction.changes_) {
    if (change.object->state_->has_deferred_operations()) co_await change.object->wait_for_tree();
    CO_ASSIGN_OR_RETURN(std::vector<Operation> operations, parse_operations(change.operations));
    CO_RETURN_IF_ERROR(change.object->state_->validate_change(operations));
    PreparedChange& prepared = prepared_changes.emplace_back(
        PreparedChange{change.object->state_.get(), std::move(operations), change.operations.size(), {}});
    const PartitionSelector& partitions = prepared.state->get_partitions();
    prepared.needs_partition = partitions.is_partitioned() &&
                               std::ranges::any_of(prepared.operations, &Operation::is_tree_operation);
    if (prepared.needs_partition) prepared.partition = partitions.select_partition();
  }
  // Without an object, only the ring changes, and the next trim frees that.
  if (transaction.changes_.empty()) transaction.allow_overdraft();
  block::VersionedStore& store = context_->store;
  Backoff backoff(context_->environment.runtime, kPeerRetry);
  for (bool is_space_short = false;;) {
    CO_RETURN_IF_ERROR(co_await pin_all_paths(prepared_changes));
    const SpaceDemands demands =
        list_space_demands(prepared_changes, owner_, transaction.cleanup_ids_.size(),
                           transaction.usage_changes_.get_entries().size(), is_space_short);
    if (auto reservation = store.try_reserve_space(transaction.space_use_, demands)) {
      reservation_.merge(*std::move(reservation));
      break;
    }
    const Status status = co_await store.request_credit(transaction.space_use_, demands);
    if (status.ok()) continue;
    is_space_short = true;
    request_checkpoints();
    if (transaction.is_refusable_ && has_error(status, ENOSPC)) co_return status;
    co_await backoff.wait_for_retry();
  }
  for (const PreparedChange& change : prepared_changes) {
    if (change.is_deferred()) {
      change.state->defer_change(change.operations);
    } else {
      if (change.needs_partition) change.state->get_tree().set_target_partition(change.partition);
      change.state->apply_change(change.operations, change.pins);
    }
  }

  proto::MetadataRecord record;
  for (auto& [id, change] : transaction.changes_) {
    proto::MetadataChange& logged_change = *record.add_changes();
    logged_change.set_object_id(id);
    logged_change.set_change_counter(change.object->state_->get_change_counter());
    if (change.object->state_->is_removed() && GYREFS_GUARD(partition_removal))
      logged_change.set_last_partition(change.object->state_->get_partitions().get_last_partition());
    logged_change.set_operations(std::move(change.operations));
    change.object->last_change_position_ = change.object->last_position_ = log_.get_last_position() + 1;
    change.object->needs_close_marker_ = true;
    dirty_ids_.insert(id);
  }
  record.mutable_cleanup_ids()->Add(transaction.cleanup_ids_.begin(), transaction.cleanup_ids_.end());
  cleanup_set_.insert(transaction.cleanup_ids_.begin(), transaction.cleanup_ids_.end());
  transaction.usage_changes_.serialize(*record.mutable_usage_changes());
  usage_totals_.add(transaction.usage_changes_);
  const LogPosition position = append_record(record);
  if (transaction.position_listener_) transaction.position_listener_(position);
  if (std::ranges::any_of(prepared_changes, &PreparedChange::is_deferred)) request_checkpoints();
  co_return Status();
}

LogPosition ObjectStore::append_record(proto::MetadataRecord& record) {
  record.mutable_closed_ids()->Add(pending_closed_ids_.begin(), pending_closed_ids_.end());
  pending_closed_ids_.clear();
  const LogPosition position = log_.append(record.SerializeAsString());
  start_checkpoints_if_due();
  if (!std::exchange(is_delayed_checkpoint_pending_, true)) tasks_.spawn(checkpoint_after_delay());
  return position;
}

Task<> ObjectStore::wait_until_durable() { co_await log_.wait_until_durable(log_.get_last_position()); }

void ObjectStore::start_garbage_collection(const std::shared_ptr<Object>& object) {
  if (!object->state_->has_garbage()) return;
  tasks_.spawn(
      [](std::shared_ptr<Object> owner) -> Task<> { co_await owner->state_->erase_garbage(); }(object));
}

Task<> ObjectStore::checkpoint_object(std::shared_ptr<Object> object) {
  ObjectState& state = *object->state_;
  const uint64_t required_counter = state.get_change_counter();
  const Mutex::Permit permit = co_await object->checkpoint_mutex_.acquire();
  if (state.get_stored_change_counter() >= required_counter) co_return;
  co_await state.write_checkpoint(&log_, object->last_position_);
  object->checkpoint_finished_.notify_all();
  if (!state.is_dirty()) dirty_ids_.erase(state.get_id());
  start_garbage_collection(object);
}

Task<> ObjectStore::checkpoint_all() {
  const LogPosition position = log_.get_last_position();
  request_checkpoints();
  while (log_.get_trimmed_position() < position) co_await checkpoint_finished_.wait();
}

void ObjectStore::request_checkpoints() {
  requested_trim_position_ = log_.get_last_position();
  start_checkpoints_if_due();
}

uint64_t ObjectStore::get_unreadable_page_count() const { return context_->unreadable_page_count; }

// The rings and reservations of many idle nodes would otherwise fill the metadata areas.
Task<> ObjectStore::checkpoint_after_delay() {
  const Config& config = context_->environment.config;
  // A busy store would write the same pages each time. If they are many, it waits for the limit of its log.
  LogPosition position = 0;
  do {
    position = log_.get_last_position();
    co_await context_->environment.runtime.sleep_for(LeaseTiming(config).base_period / 2);
  } while (log_.get_last_position() > position && context_->cache.get_dirty_bytes() > config.log_size / 2);
  is_delayed_checkpoint_pending_ = false;
  request_checkpoints();
}

bool ObjectStore::is_checkpoint_due() const {
  const Config& config = context_->environment.config;
  return requested_trim_position_ > log_.get_trimmed_position() ||
         log_.get_used_bytes() > (context_->store.is_congested() ? 0 : config.log_size / 2) ||
         context_->cache.get_dirty_bytes() > config.page_cache_size / 2;
}

void ObjectStore::start_checkpoints_if_due() {
  if (is_checkpointing_ || !is_checkpoint_due()) return;
  is_checkpointing_ = true;
  tasks_.spawn(run_checkpoints());
}

Task<> ObjectStore::run_checkpoints() {
  const LogPosition position = log_.get_last_position();
  block::MetadataReservation reservation = std::move(reservation_);
  proto::MetadataSnapshot snapshot;
  snapshot.mutable_cleanup_ids()->Add(cleanup_set_.begin(), cleanup_set_.end());
  if (GYREFS_GUARD(usage_snapshot)) usage_totals_.serialize(*snapshot.mutable_usage_totals());
  const std::vector<ObjectId> ids(dirty_ids_.begin(), dirty_ids_.end());
  co_await run_for_each_index(context_->environment.runtime, ids.size(), kMaxBackgroundCheckpoints,
                              [&](size_t index) -> Task<> {
                                const auto found = objects_.find(ids[index]);
                                if (found != objects_.end()) co_await checkpoint_object(found->second);
                              });
  co_await log_.wait_until_durable(position);
  co_await log_.trim(position, snapshot.SerializeAsString());
  reservation = {};
  context_->environment.count_event("metadata_checkpoint_count");
  is_checkpointing_ = false;
  start_checkpoints_if_due();
  checkpoint_finished_.notify_all();
}

}  // namespace gyrefs::storage
