#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/range.h"
#include "base/types.h"
#include "runtime/task.h"

namespace gyrefs::block {

enum class KeySpace : uint8_t {
  kClusterRecord = 1,  // Exempt from fences and leases.
  kWriteLog = 2,       // owner: incarnation
  kMetadataLog = 3,    // owner: incarnation
  kObject = 4,         // owner: object id
};

// The blocks of one (space, owner) have the same replicas.
struct BlockKey {
  KeySpace space{};
  uint64_t owner = 0;
  uint64_t index = 0;

  auto operator<=>(const BlockKey&) const = default;
};

// Two different values of one key never have the same version.
struct Version {
  Epoch epoch = 0;
  uint64_t counter = 0;

  auto operator<=>(const Version&) const = default;
};

struct VersionedValue {
  // Zero if the key has never been written or its deletion has been purged. Maximal while it is deleted.
  Version version;
  // nullopt if the key is absent or deleted.
  std::optional<std::string> value;
};

// Replicated registers with 2f + 1 replicas each.
//
// No operation fails: each one retries until a majority answers, or forever if the caller is fenced.
// A write whose caller died is in doubt: it may surface at any later read, until a write or deletion with a
// higher version completes. Deletion is final: a deleted key is never written again.
class VersionedStore {
 public:
  static constexpr uint64_t kMaxValueSize = 1 * kMiB;

  virtual ~VersionedStore() = default;

  // Returns the newest value of a majority, after making sure that a majority has it.
  virtual Task<VersionedValue> read(BlockKey key) = 0;
  // Returns once a majority durably has `version` or a newer one.
  virtual Task<> write(BlockKey key, Version version, std::string value) = 0;
  // Deletes the keys of (space, owner) whose index is in `indexes`, whatever their versions, including
  // writes in doubt. One request for each replica, however wide the range.
  virtual Task<> erase(KeySpace space, uint64_t owner, std::vector<Range> indexes) = 0;
  // Returns, in ascending order, a superset of the present keys of `space`. For fsck.
  virtual Task<std::vector<BlockKey>> list_keys(KeySpace space) = 0;

  // True while a block server's metadata area is filled up to its reserve. Callers then refuse work that
  // adds metadata, with ENOSPC. Writes still succeed, from the reserve.
  virtual bool is_nearly_full() const = 0;
  // True while the rest of such a reserve is needed for removals. Implies is_nearly_full.
  virtual bool is_full() const = 0;
  // Returns the last time at which is_nearly_full became true.
  virtual TimePoint get_fill_time() const = 0;
};

}  // namespace gyrefs::block
