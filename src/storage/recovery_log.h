#pragma once

#include <string>
#include <vector>

#include "block/versioned_store.h"
#include "runtime/environment.h"

namespace gyrefs {

// Records are numbered from 1.
using LogPosition = uint64_t;

// One ring of an incarnation's recovery log. Records of any size are group-committed, and become durable
// whole and in order.
class RecoveryLog {
 public:
  // `ring` is kWriteLog or kMetadataLog. The ring is empty at first, and costs no I/O until it is used.
  RecoveryLog(const Environment& environment, VersionedStore& store, KeySpace ring, Incarnation owner);
  ~RecoveryLog();

  // Adds a record and starts its commit. Never refuses: callers that can wait use wait_for_space first.
  LogPosition append(std::string record);
  Task<> wait_until_durable(LogPosition position);
  LogPosition get_last_position() const;
  LogPosition get_durable_position() const;

  // Returns the size of the records that are not trimmed.
  uint64_t get_used_bytes() const;
  // Waits until get_used_bytes() is below Config::log_size.
  Task<> wait_for_space();
  // Durably discards the records up to and including the durable `position`, and stores `snapshot` (of any
  // size) atomically with that. One call at a time.
  Task<> trim(LogPosition position, std::string snapshot);
};

struct SealedLog {
  // From the last trim, or empty.
  std::string snapshot;
  // The records after the trimmed position. Includes every record that was reported durable.
  std::vector<std::string> records;
};

// Fixes the end of a ring whose owner is fenced, durably, and returns its contents. Every call for one ring
// returns the same. `epoch` is unique to this recovery attempt and higher than that of each earlier attempt.
Task<SealedLog> seal_log(const Environment& environment, VersionedStore& store, KeySpace ring,
                         Incarnation owner, Epoch epoch);

// Deletes a ring that no recovery will read again. Repeatable.
Task<> delete_log(VersionedStore& store, KeySpace ring, Incarnation owner);

}  // namespace gyrefs
