#pragma once

#include <functional>

#include "base/range_set.h"
#include "storage/lost_keys.h"
#include "storage/object_store.h"

namespace gyrefs::storage {

// The stored state of an object, without the changes that are only in a log.
struct ObjectInspection {
  bool exists = false;
  std::string header;
  // In ascending key order. Lacks the entries of damaged pages.
  std::vector<ObjectEntry> entries;
  // The stored ones, and those of the damaged pages.
  LostKeys lost_keys;
  // Number of page levels below the root block.
  uint32_t depth = 0;
  // Page ids. Apart from the root block, a present block that is in neither set is leaked.
  RangeSet reachable_pages;
  RangeSet garbage_pages;
  // One description for each damaged block or violated tree invariant.
  std::vector<std::string> errors;
};

// Reads and checks every reachable block of an object that no incarnation is changing. Modifies nothing.
// If `visit_entry` is given, it receives the entries in order and ObjectInspection::entries stays empty.
Task<ObjectInspection> inspect_object(Runtime& runtime, block::VersionedStore& store, ObjectId id,
                                      std::function<void(ObjectEntry)> visit_entry = nullptr);

// The encoded operations of changes of one object, by change counter.
using EncodedChanges = std::map<uint64_t, std::string>;

// Returns the changes of object `id` after its last close marker in the metadata ring of `owner`. Modifies
// nothing, so a later seal may drop or add changes in doubt. Fails with EIO if the ring is damaged.
Task<Result<EncodedChanges>> read_logged_changes(const Environment& environment, block::VersionedStore& store,
                                                 Incarnation owner, ObjectId id);

// Returns a superset of the present blocks of each object, in all partitions.
Task<std::map<ObjectId, std::vector<block::BlockKey>>> list_object_blocks(block::VersionedStore& store);

}  // namespace gyrefs::storage
