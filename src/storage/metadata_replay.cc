#include <absl/strings/str_cat.h>

#include "proto/storage.pb.h"
#include "storage/concurrency.h"
#include "storage/object_state.h"

namespace gyrefs::storage {
namespace {

using ChangeList = std::vector<proto::MetadataChange>;

struct MetadataLog {
  // The changes after each object's last close marker, in log order.
  std::map<ObjectId, ChangeList> changes;
  std::set<ObjectId> cleanup_set;
  Status status;
};

Task<MetadataLog> seal_metadata_log(const Environment& environment, block::VersionedStore& store,
                                    Incarnation owner, Epoch epoch) {
  const SealedLog sealed = co_await seal_log(environment, store, block::KeySpace::kMetadataLog, owner, epoch);
  MetadataLog log{.status = sealed.status};
  const Status parse_error =
      make_error(EIO, absl::StrCat("the metadata ring of incarnation ", owner, " is malformed"));
  proto::MetadataSnapshot snapshot;
  if (!snapshot.ParseFromString(sealed.snapshot)) log.status.Update(parse_error);
  log.cleanup_set.insert(snapshot.cleanup_ids().begin(), snapshot.cleanup_ids().end());
  for (const std::string& bytes : sealed.records) {
    proto::MetadataRecord record;
    if (!record.ParseFromString(bytes)) {
      log.status.Update(parse_error);
      continue;
    }
    for (const ObjectId id : record.closed_ids()) log.changes.erase(id);
    for (proto::MetadataChange& change : *record.mutable_changes()) {
      ChangeList& changes = log.changes[change.object_id()];
      changes.push_back(std::move(change));
    }
    log.cleanup_set.insert(record.cleanup_ids().begin(), record.cleanup_ids().end());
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
  const Range window{root.next_page_id, root.next_page_id + kPageIdWindow};
  root.next_page_id = window.end;
  root.garbage.pages.insert(window);
  root.inline_garbage.insert(window);
  root.version = {epoch, root.version.counter + 1};
  co_await store.write({block::KeySpace::kObject, id, kRootBlock}, root.version, serialize_object_root(root));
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

Task<Status> replay_object(ObjectContext& context, ObjectId id, const ChangeList& changes, Epoch epoch,
                           bool is_log_damaged) {
  const Result<std::vector<Operation>> last_operations = parse_operations(changes.back().operations());
  if (last_operations.ok() && !last_operations->empty() &&
      last_operations->back().type == OperationType::kRemove) {
    context.environment.count_event("probe_replay_removal");
    co_await context.store.erase(block::KeySpace::kObject, id, std::vector<Range>(1, kWholeRange));
    co_return Status();
  }

  ObjectRoot root = co_await read_object_root(context.store, id);
  // A damaged ring may have lost the object's removal or close marker. A change that is not stored proves
  // that there was no close.
  if (root.is_deleted || (is_log_damaged && changes.back().change_counter() <= root.change_counter))
    co_return Status();
  CO_RETURN_IF_ERROR(co_await take_over_object(context.store, id, root, epoch));
  ObjectState state(context, id, std::move(root));
  co_await state.erase_garbage();
  for (const proto::MetadataChange& change : changes) {
    const bool is_stored = change.change_counter() <= state.get_stored_change_counter();
    context.environment.count_event(is_stored ? "probe_replay_change_skipped"
                                              : "probe_replay_change_applied");
    if (!is_stored) apply_logged_change(state, change);
  }
  co_await state.write_checkpoint();
  co_await state.erase_garbage();
  co_return Status();
}

}  // namespace

Task<Status> replay_metadata_log(const Environment& environment, block::VersionedStore& store,
                                 Incarnation owner, Epoch epoch) {
  const MetadataLog log = co_await seal_metadata_log(environment, store, owner, epoch);

  ObjectContext context(environment, store);
  Status status;
  auto next_object = log.changes.begin();
  co_await run_for_each_index(
      environment.runtime, log.changes.size(), kMaxObjectRequests, [&](size_t) -> Task<> {
        const auto& [id, changes] = *next_object++;
        const Status object_status = co_await replay_object(context, id, changes, epoch, !log.status.ok());
        status.Update(object_status);
      });
  co_return status.ok() ? log.status : status;
}

Task<std::set<ObjectId>> read_cleanup_set(const Environment& environment, block::VersionedStore& store,
                                          Incarnation owner, Epoch epoch) {
  co_return (co_await seal_metadata_log(environment, store, owner, epoch)).cleanup_set;
}

}  // namespace gyrefs::storage
