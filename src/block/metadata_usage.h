#pragma once

#include "block/versioned_store.h"
#include "proto/block.pb.h"

// The levels of a disk log, which its block server and the clients compute alike.
// See docs/internals/metadata-space.md.
namespace gyrefs::block {

// A level is a number of units, and the capacity of an area has this many.
constexpr uint64_t kMetadataUnitCount = 64;
// Calls fail with ENOSPC once the permanent bytes reach these levels.
constexpr uint64_t kNearlyFullLevel = 42;
constexpr uint64_t kFullLevel = 47;
// A reservation is granted while the live and the reserved bytes stay within the level of its use.
constexpr uint64_t kGrowthLevel = kFullLevel;
constexpr uint64_t kDeallocationLevel = 50;
constexpr uint64_t kCompactionLevel = 53;
constexpr uint64_t kTransactionLevel = 58;
// The shard table grows until the permanent bytes reach this level, which leaves the rest to transactions.
constexpr uint64_t kShardTableLevel = 53;
// Beyond these live bytes the log uses its extension, and a catch-up takes sectors for pages without a grant.
constexpr uint64_t kExtensionLevel = 61;
// The live bytes at which a replica that is not catching up refuses the blocks of its peers.
constexpr uint64_t kAntiEntropyLevel = 62;
// A block server refuses writes at these live bytes plus half of the extension. Versions up to 0.5.0 can
// leave a log at kAntiEntropyLevel, and the removals that empty it need the difference.
constexpr uint64_t kWriteLevel = 63;

inline uint64_t get_level_bytes(const proto::MetadataUsage& usage, uint64_t level) {
  return usage.capacity() / kMetadataUnitCount * level;
}

// Returns the bytes of metadata that the disk could hold beside its current file data.
inline uint64_t get_total_capacity(const proto::MetadataUsage& usage) {
  return get_level_bytes(usage, kNearlyFullLevel) + usage.page_bytes() + usage.free_page_bytes();
}
// Returns the part of get_total_capacity that is in use.
inline uint64_t get_total_used_bytes(const proto::MetadataUsage& usage) {
  return usage.live_bytes() - usage.log_bytes() + usage.page_bytes();
}

// Returns a lower bound of the bytes that remain when every log is trimmed and every checkpoint has ended.
uint64_t get_permanent_bytes(const proto::MetadataUsage& usage);
// Returns the size of the largest further reservation for `use`, which is negative if the area is
// overcommitted.
int64_t get_reservable_bytes(const proto::MetadataUsage& usage, MetadataUse use);
// Returns the most credit for `use` that one account may get beyond the `sum` that it requires, which is
// `added_bytes` more than `usage` includes.
uint64_t get_max_surplus(const proto::MetadataUsage& usage, MetadataUse use, int64_t added_bytes,
                         uint64_t sum);
// Returns the bytes that one account for calls may keep while the area is congested.
uint64_t get_fair_share(const proto::MetadataUsage& usage);
// True if only a removal can make `byte_count` bytes reservable for `use`. Never true for a transaction.
bool is_out_of_space(const proto::MetadataUsage& usage, MetadataUse use, uint64_t byte_count);
// True if the area has no space for kTransaction.
bool is_overfull(const proto::MetadataUsage& usage);
// True if a transaction for `use` may exceed kTransactionLevel.
bool permits_overdraft(const proto::MetadataUsage& usage, MetadataUse use);
// True if logs and reservations take more than half of the space that the permanent bytes leave for growth.
bool is_congested(const proto::MetadataUsage& usage);
// True if the reservations of transactions, which `usage` includes, may become permanent bytes although no
// call has reserved them in this area.
bool accepts_pages(const proto::MetadataUsage& usage);

}  // namespace gyrefs::block
