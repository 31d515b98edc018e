#pragma once

#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/result.h"
#include "storage/recovery_log.h"

namespace gyrefs {

struct ObjectEntry {
  std::string key;
  std::string value;
};

// A metadata object: a header and an ordered map, stored as a copy-on-write B+tree whose root is in the
// object's first versioned block. A small object is that one block.
//
// Its state includes transactions that are not durable yet: call wait_until_durable before any result that
// depends on it leaves the process. Callers hold lock() around reads and ObjectStore::apply.
class Object {
 public:
  static constexpr size_t kMaxKeySize = 300;
  static constexpr size_t kMaxValueSize = 66 * kKiB;

  ObjectId get_id() const;
  // False before the first set_header, and after Transaction::remove.
  bool exists() const;
  const std::string& get_header() const;

  Task<Mutex::Permit> lock();
  // Reads fail with EIO if a page is lost or malformed.
  Task<Result<std::optional<std::string>>> get(std::string key);
  // Returns the first `max_count` entries with begin <= key < end, in ascending order.
  Task<Result<std::vector<ObjectEntry>>> scan(std::string begin, std::string end, size_t max_count);

  // Waits for the transactions that were applied to this object before the Task started.
  Task<> wait_until_durable();
};

// An atomic change of any number of objects. Operations on one object take effect in call order.
class Transaction {
 public:
  // Creates the object if it does not exist.
  void set_header(Object& object, std::string header);
  void put(Object& object, std::string key, std::string value);
  void erase(Object& object, std::string key);
  // Deletes the object, with any remaining entries, for good.
  void remove(Object& object);
  // Adds `id` to the store's cleanup set.
  void request_cleanup(ObjectId id);
};

// The objects that one incarnation owns, with the metadata ring of its recovery log. The caller ensures that
// one incarnation at a time has an object open. The store checkpoints in the background to trim the ring
// and to bound its memory by Config::page_cache_size; neither waits for anything but the VersionedStore
// and Object::lock.
class ObjectStore {
 public:
  ObjectStore(const Environment& environment, VersionedStore& store, Incarnation owner);
  ~ObjectStore();

  // Loads an object that is not open. The result may be !exists(). It stays valid until close returns.
  Task<Result<Object*>> open(ObjectId id);
  // Like open, without I/O, for an id that has never been used.
  Object* open_new(ObjectId id);
  // Checkpoints the object, and durably logs that a replay of this log must ignore it (I9). Another
  // incarnation may then open it. Costs no I/O if the object was not changed.
  Task<> close(Object* object);

  // Waits until the ring has space. Called before a transaction, without any Object::lock.
  Task<> wait_for_space();
  // Applies `transaction` in memory and starts its commit. The caller holds the lock of each object.
  // Fails only if a page is unreadable, and then changes and logs nothing.
  Task<Status> apply(Transaction transaction);
  // Waits for every transaction that was applied before the Task started.
  Task<> wait_until_durable();
  // Checkpoints every open object and trims the ring.
  Task<> checkpoint_all();

  // The cleanup set holds ids with unfinished background work, open or not. It survives trimming, and
  // replay_metadata_log returns it. Removal is lazy, so replay may return removed ids as well.
  const std::set<ObjectId>& get_cleanup_set() const;
  void finish_cleanup(ObjectId id);
};

// Seals the metadata ring of the fenced incarnation `owner`, applies it, and rewrites under `epoch` each
// object that `owner` had changed and not closed, which supersedes its writes in doubt. Touches no other
// object. Repeatable with a higher epoch until another incarnation opens one of those objects.
Task<Status> replay_metadata_log(const Environment& environment, VersionedStore& store, Incarnation owner,
                                 Epoch epoch);

// Returns the cleanup set in the sealed metadata ring of `owner`.
Task<std::set<ObjectId>> read_cleanup_set(const Environment& environment, VersionedStore& store,
                                          Incarnation owner, Epoch epoch);

}  // namespace gyrefs
