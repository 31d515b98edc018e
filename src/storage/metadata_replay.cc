#include <absl/strings/str_cat.h>

#include "proto/storage.pb.h"
#include "storage/concurrency.h"
#include "storage/object_inspection.h"
#include "storage/object_state.h"

namespace gyrefs::storage {
namespace {

struct LoggedChange {
  size_t record_index = 0;
  proto::MetadataChange change;
};
using ChangeList = std::vector<LoggedChange>;

struct MetadataLog {
  SealedLog sealed;
  // The changes after each object's last close marker, in log order.
  std::map<ObjectId, ChangeList> changes;
  std::set<ObjectId> cleanup_set;
  // By record index: the cleanup ids that first occur in it.
  std::multimap<size_t, ObjectId> new_cleanup_ids;
  UsageTable usage_totals;
  // By record index.
  std::map<size_t, UsageTable> usage_changes;
  Status status;
};

Task<MetadataLog> seal_metadata_log(const Environment& environment, block::VersionedStore& store,
                                    Incarnation owner, Epoch epoch, PrefetchedBlocks prefetched = {}) {
  MetadataLog log{.sealed = co_await seal_log(environment, store, block::KeySpace::kMetadataLog, owner, epoch,
                                              std::move(prefetched))};
  const SealedLog& sealed = log.sealed;
  log.status = sealed.status;
  const Status parse_error =
      make_error(EIO, absl::StrCat("the metadata ring of incarnation ", owner, " is malformed"));
  proto::MetadataSnapshot snapshot;
  if (!snapshot.ParseFromString(sealed.snapshot)) log.status.Update(parse_error);
  log.cleanup_set.insert(snapshot.cleanup_ids().begin(), snapshot.cleanup_ids().end());
  log.usage_totals.add_messages(snapshot.usage_totals());
  for (size_t index = 0; index < sealed.records.size(); ++index) {
    proto::MetadataRecord record;
    if (!record.ParseFromString(sealed.records[index])) {
      log.status.Update(parse_error);
      continue;
    }
    log.usage_totals.add_messages(record.usage_changes());
    if (!record.usage_changes().empty()) log.usage_changes[index].add_messages(record.usage_changes());
    for (const ObjectId id : record.closed_ids()) log.changes.erase(id);
    for (proto::MetadataChange& change : *record.mutable_changes()) {
      ChangeList& changes = log.changes[change.object_id()];
      changes.push_back({index, std::move(change)});
    }
    for (const ObjectId id : record.cleanup_ids()) {
      if (log.cleanup_set.insert(id).second) log.new_cleanup_ids.emplace(index, id);
    }
  }
  co_return log;
}

// Rewrites the root block under `epoch`, which supersedes a root write in doubt, and lists as garbage every
// page that an interrupted checkpoint may have written. Only then is the garbage safe to delete.
Task<Status> take_over_object(block::VersionedStore& store, ObjectId id, ObjectRoot& root, Epoch epoch) {
  if (root.version.epoch > epoch) {
    co_return make_error(ClusterError::kSuperseded,
                         absl::StrCat("object ", id, " has epoch ", root.version.epoch,
                                      ", which is above the replay's epoch ", epoch));
  }
  skip_page_numbers(root, kPageNumberWindow);
  root.version = {epoch, root.version.counter + 1};
  co_await store.write(get_block_key(id, kRootBlock), root.version, serialize_object_root(root));
  co_return Status();
}

// Each change that cannot be applied exactly leaves lost keys in the object.
void apply_logged_change(ObjectState& state, const proto::MetadataChange& change) {
  const Result<std::vector<Operation>> operations = parse_operations(change.operations());
  if (!operations.ok() || !state.validate_change(*operations).ok())
    return state.skip_lost_changes(change.change_counter() + 1);
  if (change.change_counter() != state.get_change_counter() + 1)
    state.skip_lost_changes(change.change_counter());
  state.defer_change(*operations);
}

// One attempt to replay a sealed ring.
class MetadataReplay {
 public:
  MetadataReplay(const Environment& environment, block::VersionedStore& store, Incarnation owner, Epoch epoch,
                 MetadataLog log)
      : context_(environment, store), owner_(owner), epoch_(epoch), log_(std::move(log)) {}

  Task<Status> run(Semaphore* step_bytes) {
    // This comes first for all objects, because it frees the pages of an interrupted checkpoint. But a
    // deferred root block fits only in place of earlier records, so each round then opens its own objects.
    const bool is_opening_deferred = context_.store.has_deferred_entries();
    Status status;
    if (!is_opening_deferred) status = co_await open_objects(kWholeRange);
    // A ring of disk format 1 has no reservations, so its pages may fit only in place of its records.
    const bool is_space_short =
        (is_opening_deferred || context_.store.is_congested()) && status.ok() && log_.status.ok();
    const std::vector<std::string>& records = log_.sealed.records;
    for (size_t begin = 0, end = 0; begin < records.size(); begin = end) {
      uint64_t byte_count = 0;
      do {
        byte_count += records[end++].size();
      } while (end < records.size() && (!is_space_short || byte_count < context_.store.get_step_size()));
      if (is_opening_deferred) status.Update(co_await open_objects({begin, end}));
      const std::vector<ObjectState*> states = defer_changes(end, byte_count);
      Semaphore::Permit permit{nullptr, {}};
      if (is_space_short && step_bytes != nullptr) permit = co_await step_bytes->acquire(byte_count);
      co_await write_checkpoints(states, is_space_short && byte_count > context_.store.get_step_size());
      if (is_space_short && status.ok()) co_await trim_records(end);
    }
    co_return status.ok() ? log_.status : status;
  }

 private:
  struct ReplayedObject {
    std::unique_ptr<ObjectState> state;
    // Those that are not applied yet.
    std::span<const LoggedChange> changes;
  };

  // Opens the objects whose first change is in one of the records `record_indexes`.
  Task<Status> open_objects(Range record_indexes) {
    std::vector<ObjectId> ids;
    for (const auto& [id, changes] : log_.changes) {
      const size_t index = changes.front().record_index;
      if (record_indexes.begin <= index && index < record_indexes.end) ids.push_back(id);
    }
    Status status;
    co_await run_for_each_index(
        context_.environment.runtime, ids.size(), kMaxObjectRequests, [&](size_t index) -> Task<> {
          const Status object_status = co_await open_object(ids[index], log_.changes.at(ids[index]));
          status.Update(object_status);
        });
    co_return status;
  }

  // Deletes a removed object. Otherwise takes it over, deletes its garbage, and adds it to `objects_`.
  Task<Status> open_object(ObjectId id, const ChangeList& changes) {
    const proto::MetadataChange& last_change = changes.back().change;
    const Result<std::vector<Operation>> last_operations = parse_operations(last_change.operations());
    if (last_operations.ok() && !last_operations->empty() &&
        last_operations->back().type == OperationType::kRemove) {
      context_.environment.count_event("probe_replay_removal");
      co_await erase_object(context_, id, std::min(last_change.last_partition(), kMaxPartition));
      co_return Status();
    }

    ObjectRoot root = co_await read_object_root(context_.store, id);
    // A damaged ring may have lost the object's removal or close marker. A change that is not stored proves
    // that there was no close.
    if (root.is_deleted || (!log_.status.ok() && last_change.change_counter() <= root.change_counter))
      co_return Status();
    CO_RETURN_IF_ERROR(co_await take_over_object(context_.store, id, root, epoch_));
    auto state = std::make_unique<ObjectState>(context_, id, std::move(root));
    co_await state->erase_garbage();
    objects_.push_back({std::move(state), changes});
    co_return Status();
  }

  // Applies the changes of the records before `end_index`, and returns their objects. Adds an upper bound of
  // the pages that they copy to `byte_count`.
  std::vector<ObjectState*> defer_changes(size_t end_index, uint64_t& byte_count) {
    // The encoded size of the erasure of a block map entry, which is about the shortest operation.
    constexpr uint64_t kMinOperationSize = 16;
    std::vector<ObjectState*> states;
    for (auto& [state, changes] : objects_) {
      if (!changes.empty() && changes.front().record_index < end_index) states.push_back(state.get());
      for (; !changes.empty() && changes.front().record_index < end_index; changes = changes.subspan(1)) {
        const proto::MetadataChange& change = changes.front().change;
        const bool is_stored = change.change_counter() <= state->get_stored_change_counter();
        context_.environment.count_event(is_stored ? "probe_replay_change_skipped"
                                                   : "probe_replay_change_applied");
        if (is_stored) continue;
        apply_logged_change(*state, change);
        if (state->get_tree().has_pages())
          byte_count += change.operations().size() / kMinOperationSize * context_.get_page_size();
      }
    }
    return states;
  }

  // With `is_sequential`, only one object at a time copies pages.
  Task<> write_checkpoints(const std::vector<ObjectState*>& states, bool is_sequential) {
    Mutex mutex;
    co_await run_for_each_index(context_.environment.runtime, states.size(), kMaxObjectRequests,
                                [&](size_t index) -> Task<> {
                                  ObjectState& state = *states[index];
                                  Mutex::Permit lock{nullptr, {}};
                                  if (is_sequential && state.get_tree().has_pages())
                                    lock = co_await mutex.acquire();
                                  co_await state.write_checkpoint();
                                  co_await state.erase_garbage();
                                });
  }

  // The trimmed records' cleanup ids and usage changes extend the snapshot, because concatenated messages
  // merge.
  Task<> trim_records(size_t end_index) {
    proto::MetadataSnapshot snapshot;
    const auto end = log_.new_cleanup_ids.lower_bound(end_index);
    for (auto entry = log_.new_cleanup_ids.begin(); entry != end; ++entry)
      snapshot.add_cleanup_ids(entry->second);
    UsageTable usage;
    const auto usage_end = log_.usage_changes.lower_bound(end_index);
    for (auto entry = log_.usage_changes.begin(); entry != usage_end; ++entry) usage.add(entry->second);
    usage.serialize(*snapshot.mutable_usage_totals());
    // The header must fit in a versioned block on the smallest disk.
    if (log_.sealed.header.value->size() + snapshot.ByteSizeLong() > block::VersionedStore::kMaxValueSize / 2)
      co_return;
    log_.new_cleanup_ids.erase(log_.new_cleanup_ids.begin(), end);
    log_.usage_changes.erase(log_.usage_changes.begin(), usage_end);
    context_.environment.count_event("probe_sealed_log_trimmed");
    co_await trim_sealed_log(context_.store, block::KeySpace::kMetadataLog, owner_, log_.sealed, end_index,
                             snapshot.SerializeAsString());
  }

  ObjectContext context_;
  Incarnation owner_;
  Epoch epoch_;
  MetadataLog log_;
  std::vector<ReplayedObject> objects_;
};

}  // namespace

Task<Status> replay_metadata_log(const Environment& environment, block::VersionedStore& store,
                                 Incarnation owner, Epoch epoch, Semaphore* step_bytes,
                                 PrefetchedBlocks prefetched, std::set<ObjectId>* cleanup_set) {
  MetadataLog log = co_await seal_metadata_log(environment, store, owner, epoch, std::move(prefetched));
  if (cleanup_set != nullptr) *cleanup_set = std::move(log.cleanup_set);
  MetadataReplay replay(environment, store, owner, epoch, std::move(log));
  co_return co_await replay.run(step_bytes);
}

Task<std::set<ObjectId>> read_cleanup_set(const Environment& environment, block::VersionedStore& store,
                                          Incarnation owner, Epoch epoch) {
  co_return (co_await seal_metadata_log(environment, store, owner, epoch)).cleanup_set;
}

Task<std::optional<UsageTable>> read_usage_totals(const Environment& environment,
                                                  block::VersionedStore& store, Incarnation owner) {
  MetadataLog log = co_await seal_metadata_log(environment, store, owner, /*epoch=*/0);
  if (log.usage_totals.is_empty() && log.usage_changes.empty()) co_return std::nullopt;
  co_return std::move(log.usage_totals);
}

Task<Result<EncodedChanges>> read_logged_changes(const Environment& environment, block::VersionedStore& store,
                                                 Incarnation owner, ObjectId id) {
  // Epoch 0 supersedes no header, so no seal is written.
  MetadataLog log = co_await seal_metadata_log(environment, store, owner, /*epoch=*/0);
  CO_RETURN_IF_ERROR(log.status);
  EncodedChanges changes;
  for (const LoggedChange& logged : log.changes[id])
    changes[logged.change.change_counter()] = logged.change.operations();
  co_return changes;
}

}  // namespace gyrefs::storage
