#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/range.h"
#include "base/result.h"
#include "base/types.h"
#include "block/metadata_reservation.h"
#include "runtime/task.h"

namespace gyrefs::block {

enum class KeySpace : uint8_t {
  kClusterRecord = 1,  // Exempt from fences and leases.
  kWriteLog = 2,       // owner: incarnation
  kMetadataLog = 3,    // owner: incarnation
  kObject = 4,         // owner: object id
  kReservation =
      5,  // In every replica set. owner: ReservationKind; index: incarnation; version counter: bytes
  kObjectPage = 6,  // The further partitions of a large object. owner: object id + partition
};

// What metadata space is reserved for. Each use may fill at least as much of an area as the one before it.
enum class MetadataUse : uint8_t {
  // A call that adds metadata.
  kGrowth,
  // A write to a range that fallocate has preallocated.
  kPreallocatedWrite,
  // A call that frees file data, but may split an entry of the block map or the region table.
  kDeallocation,
  // The replacement of inline data by extents, which lowers the permanent bytes.
  kCompaction,
  // The log record and the checkpoint of a transaction. It waits for a removal while the area is overfull.
  kTransaction,
  // The same for a transaction that freeing space depends on. It is admitted at any level (I11).
  kReclamation,
  // The same for the mappings of a flush or a replay. It leaves the top of the extension to kReclamation.
  kFlush,
};

constexpr bool is_for_transaction(MetadataUse use) { return use >= MetadataUse::kTransaction; }

// The recovery of an incarnation needs its reservations for transactions until its metadata is replayed, and
// those for calls until its end.
enum class ReservationKind : uint8_t { kCalls, kTransactions };

// A number of bytes in the replica set of the blocks of (space, owner).
struct SpaceDemand {
  KeySpace space{};
  uint64_t owner = 0;
  uint64_t byte_count = 0;
};

// By the last reports of the block servers.
struct PageSpace {
  // The least bytes that a disk has left for metadata outside its log.
  uint64_t free_bytes = kInfinity;
  // The most bytes of metadata that a disk holds.
  uint64_t used_bytes = 0;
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
  // Rises each time that more than f replicas of the key lose their contents. The value may then be outdated.
  uint32_t loss_count = 0;
  // The loss_count of the last loss that left no complete replica, or 0 once that is acknowledged.
  uint32_t total_loss_count = 0;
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

  // Reserves all of `demands` from this incarnation's credit, or nothing.
  virtual std::optional<MetadataReservation> try_reserve_space(MetadataUse use,
                                                               std::span<const SpaceDemand> demands) = 0;
  // Asks the replicas once for the credit that try_reserve_space needs, which lasts at least until the caller
  // suspends. Fails with ENOSPC if only a removal can make space, and with kUnavailable if the space is taken
  // by logs and other reservations.
  virtual Task<Status> request_credit(MetadataUse use, std::span<const SpaceDemand> demands) = 0;
  // Deletes the reservations of fenced incarnations in every replica set.
  virtual Task<> erase_reservations(ReservationKind kind, std::vector<Range> incarnations) = 0;
  // True while logs and reservations crowd a metadata area. Callers then checkpoint and trim at once.
  virtual bool is_congested() const = 0;
  // True if the next call of this incarnation would wait for the release of its own reservations.
  virtual bool should_release_reservations() const { return false; }
  // True while a catch-up has left blocks out of a full metadata area, so that their first read takes space.
  virtual bool has_deferred_entries() const { return false; }
  // Returns a number of bytes for which the smallest metadata area has space even when it is full.
  virtual uint64_t get_step_size() const = 0;
  virtual PageSpace get_page_space() const { return {}; }
  virtual uint32_t get_set_count() const = 0;
  // False if, by its last report, a replica of (space, owner) has no space for pages from other replica sets.
  virtual bool accepts_pages(KeySpace space, uint64_t owner) const = 0;
};

}  // namespace gyrefs::block
