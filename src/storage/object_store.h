#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "storage/lost_keys.h"
#include "storage/recovery_log.h"
#include "storage/usage_table.h"

namespace gyrefs::proto {
class MetadataRecord;
}  // namespace gyrefs::proto

namespace gyrefs::storage {

class ObjectState;
struct ObjectContext;
enum class OperationType : uint8_t;
// Returns an upper bound of the space that entries of `byte_count` bytes take in pages.
constexpr uint64_t estimate_stored_size(uint64_t byte_count) { return byte_count + byte_count / 4; }

struct ObjectEntry {
  std::string key;
  std::string value;
};

// A metadata object: a header and an ordered map, stored as a copy-on-write B+tree whose root is in the
// object's first versioned block. A small object is that one block, and the pages of a large one are
// spread over the placement groups.
//
// Its state includes transactions that are not durable yet: call wait_until_durable before any result that
// depends on it leaves the process. Callers hold lock() around reads and ObjectStore::apply.
class Object {
 public:
  static constexpr size_t kMaxKeySize = 300;
  // Also the limit of the header.
  static constexpr size_t kMaxValueSize = 66 * kKiB;

  // For ObjectStore.
  Object(std::unique_ptr<ObjectState> state, RecoveryLog& log);
  ~Object();

  ObjectId get_id() const;
  // False before the first set_header, and after Transaction::remove.
  bool exists() const;
  // Returns the loss count of the replica set of the root block, as of its last read.
  uint32_t get_loss_count() const;
  const std::string& get_header() const;

  Task<Mutex::Permit> lock();
  // Reads fail with EIO if a page is lost or malformed.
  Task<Result<std::optional<std::string>>> get(std::string key);
  // Returns the first `max_count` entries with begin <= key < end, in ascending order.
  Task<Result<std::vector<ObjectEntry>>> scan(std::string begin, std::string end, size_t max_count);
  // Calls `visit` with each index of the ascending `keys` and the first entry whose key is not less than that
  // key, if there is one. Faster than a scan for each. The views are valid during the call of `visit`.
  using LowerBoundVisitor = std::function<void(size_t index, std::string_view key, std::string_view value)>;
  Task<Status> visit_lower_bounds(std::span<const std::string> keys, LowerBoundVisitor visit);
  // Returns true if a read of `key` needs no page from the disks.
  bool is_in_memory(std::string_view key) const;
  // Reads the first pages of scans from each of `begins` to `end` into the cache, concurrently.
  Task<Status> prefetch_scans(std::vector<std::string> begins, std::string end);

  // True after a read has failed with EIO, until drop_unreadable_pages.
  bool has_unreadable_page() const;
  // Reads every page, removes the unreadable ones from the tree, and adds their keys to get_lost_keys(). The
  // caller holds the lock until it has applied a transaction to the object.
  Task<> drop_unreadable_pages();
  // The absence of these keys means nothing. They are stored until Transaction::clear_lost_keys.
  const LostKeys& get_lost_keys() const;

  // Waits for the transactions that were applied to this object before the Task started.
  Task<> wait_until_durable();
  // Returns the log position of the last transaction that was applied to this object.
  LogPosition get_last_position() const { return last_position_; }
  bool is_durable(LogPosition position) const { return position <= log_.get_durable_position(); }

 private:
  friend class ObjectStore;

  // Waits until a checkpoint has applied the deferred operations.
  Task<> wait_for_tree();
  // Returns a Task that runs `read` after wait_for_tree.
  template <typename T>
  Task<T> read_tree(Task<T> read);

  std::unique_ptr<ObjectState> state_;
  RecoveryLog& log_;
  Mutex mutex_;
  Mutex checkpoint_mutex_;
  Condition checkpoint_finished_;
  // Position of the last record that names the object.
  LogPosition last_position_ = 0;
  // Position of the last record that changes the object.
  LogPosition last_change_position_ = 0;
  // True if the last record is a change, and not a close marker.
  bool needs_close_marker_ = false;
};

// An atomic change of any number of objects. Operations on one object take effect in call order.
class Transaction {
 public:
  // Creates the object if it does not exist.
  void set_header(Object& object, std::string header);
  void put(Object& object, std::string_view key, std::string_view value);
  void erase(Object& object, std::string key);
  // Permanently deletes the object, with any remaining entries.
  void remove(Object& object);
  // Clears the object's present lost keys.
  void clear_lost_keys(Object& object);
  // Adds `id` to the store's cleanup set.
  void request_cleanup(ObjectId id);
  // Admits the transaction however full the metadata areas are. Only for one that freeing space depends on:
  // a step of a removal, whose record is at most VersionedStore::get_step_size, a replay, or a flush.
  void allow_overdraft() { space_use_ = block::MetadataUse::kReclamation; }
  // ObjectStore::apply then fails with ENOSPC if only a removal can make space for `use`, and does not wait.
  void allow_refusal(block::MetadataUse use = block::MetadataUse::kTransaction) {
    space_use_ = use;
    is_refusable_ = true;
  }
  // These are added to the store's usage totals.
  UsageTable& get_usage_changes() { return usage_changes_; }
  // `listener` is called when the transaction enters the log.
  void set_position_listener(std::function<void(LogPosition)> listener) {
    position_listener_ = std::move(listener);
  }

 private:
  friend class ObjectStore;

  struct Change {
    Object* object = nullptr;
    std::string operations;
  };

  void add_operation(Object& object, OperationType type, std::string_view key, std::string_view value);

  std::map<ObjectId, Change> changes_;
  std::vector<ObjectId> cleanup_ids_;
  UsageTable usage_changes_;
  std::function<void(LogPosition)> position_listener_;
  block::MetadataUse space_use_ = block::MetadataUse::kTransaction;
  bool is_refusable_ = false;
  Status status_;
};

// The objects that one incarnation owns, with the metadata ring of its recovery log. The caller ensures that
// one incarnation at a time has an object open. The store checkpoints in the background to trim the ring
// and to bound its memory by Config::page_cache_size; neither waits for anything but the VersionedStore
// and Object::lock.
class ObjectStore {
 public:
  ObjectStore(const Environment& environment, block::VersionedStore& store, Incarnation owner);
  ~ObjectStore();

  // Loads an object that is not open. The result may be !exists(), and has lost all keys if its root block is
  // malformed. It stays valid until close returns.
  Task<Result<Object*>> open(ObjectId id);
  // Like open, without I/O, for an id that has never been used.
  Object* open_new(ObjectId id);
  // Checkpoints the object, and durably logs that a replay of this log must ignore it (I9). Another
  // incarnation may then open it. Costs no I/O if the object was not changed. The caller does not hold its
  // lock. A cancelled close leaves the object open.
  Task<> close(Object* object);

  // Waits until the ring and the tree cache have space. Called before a transaction, without any
  // Object::lock.
  Task<> wait_for_space();
  // Applies `transaction` in memory and starts its commit. The caller holds the lock of each object.
  // First waits until it has reserved the metadata space for the record and its checkpoint, which needs no
  // lock on any node. Fails with EIO if a page is unreadable, and with EINVAL if a size limit is exceeded or
  // a removed object is changed. A failed or cancelled call changes and logs nothing.
  Task<Status> apply(Transaction transaction);
  // Waits for every transaction that was applied before the Task started.
  Task<> wait_until_durable();
  // Checkpoints every open object and trims the ring.
  Task<> checkpoint_all();
  Task<> restore_log_after_loss() { return log_.restore_after_loss(); }

  // The cleanup set holds ids with unfinished background work, open or not. It survives trimming, and
  // read_cleanup_set returns it. Removal is lazy, so that may return removed ids as well.
  void finish_cleanup(ObjectId id) { cleanup_set_.erase(id); }

  // Returns the sums of the usage changes of all applied transactions. They survive trimming, and
  // read_usage_totals returns them.
  const UsageTable& get_usage_totals() const { return usage_totals_; }

  // Counts the failed reads of tree pages.
  uint64_t get_unreadable_page_count() const;

 private:
  std::shared_ptr<Object> add_object(std::unique_ptr<ObjectState> state);
  LogPosition append_record(proto::MetadataRecord& record);
  void start_garbage_collection(const std::shared_ptr<Object>& object);

  // Makes the root block include every change that was applied before the Task started. Runs only within
  // `tasks_`, because an interrupted checkpoint leaves a root write in doubt.
  Task<> checkpoint_object(std::shared_ptr<Object> object);
  Task<> checkpoint_after_delay();
  bool is_checkpoint_due() const;
  void request_checkpoints();
  void start_checkpoints_if_due();
  Task<> run_checkpoints();

  std::unique_ptr<ObjectContext> context_;
  Incarnation owner_;
  RecoveryLog log_;
  // For the transactions since the start of the last run_checkpoints.
  block::MetadataReservation reservation_;
  std::map<ObjectId, std::shared_ptr<Object>> objects_;
  // The objects with changes that their root blocks lack.
  std::set<ObjectId> dirty_ids_;
  std::set<ObjectId> cleanup_set_;
  UsageTable usage_totals_;
  // Close markers that the next record carries.
  std::vector<ObjectId> pending_closed_ids_;

  LogPosition requested_trim_position_ = 0;
  bool is_checkpointing_ = false;
  bool is_delayed_checkpoint_pending_ = false;
  Condition checkpoint_finished_;
  TaskGroup tasks_;
};

// Seals the metadata ring of the fenced incarnation `owner`, applies it, and rewrites under `epoch` each
// object that `owner` had changed and not closed, which supersedes its writes in doubt. Touches no other
// object. Repeatable with a higher epoch until another incarnation opens one of those objects. An object that
// has lost pages or changes gets lost keys. Returns EIO, after applying what is readable, if the ring is
// damaged. Concurrent replays share `step_bytes`, whose capacity is the store's step size. `prefetched` is as
// in seal_log. `cleanup_set` receives the result of read_cleanup_set.
Task<Status> replay_metadata_log(const Environment& environment, block::VersionedStore& store,
                                 Incarnation owner, Epoch epoch, Semaphore* step_bytes = nullptr,
                                 PrefetchedBlocks prefetched = {}, std::set<ObjectId>* cleanup_set = nullptr);

// Returns the cleanup set in the sealed metadata ring of `owner`.
Task<std::set<ObjectId>> read_cleanup_set(const Environment& environment, block::VersionedStore& store,
                                          Incarnation owner, Epoch epoch);

// Returns the usage totals in what is readable of the sealed metadata ring of `owner`, or nullopt if it has
// no usage at all.
Task<std::optional<UsageTable>> read_usage_totals(const Environment& environment,
                                                  block::VersionedStore& store, Incarnation owner);

}  // namespace gyrefs::storage
