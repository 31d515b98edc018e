#pragma once

#include <chrono>
#include <cstdint>

namespace gyrefs::inline base {

// Identifies one start or rejoin of a node. Assigned in increasing order and never reused.
using Incarnation = uint32_t;
constexpr Incarnation kNoIncarnation = 0;

// Counts the changes of the cluster record.
using Epoch = uint64_t;

// Index of a disk in the DiskTable. For an initial disk, also its index in Config::block_servers.
using DiskId = uint32_t;

// Identifies a region. Never reused.
using RegionId = uint64_t;

// Identifies a metadata object. Never reused: the upper half is the incarnation that created it.
using ObjectId = uint64_t;
using InodeId = ObjectId;
constexpr InodeId kRootInode = 1;
constexpr ObjectId kRegionTableObject = 2;
constexpr ObjectId kCatalogObject = 3;
constexpr bool is_inode_id(ObjectId id) { return id != kRegionTableObject && id != kCatalogObject; }

constexpr uint64_t kKiB = 1024;
constexpr uint64_t kMiB = 1024 * kKiB;
constexpr uint64_t kGiB = 1024 * kMiB;
constexpr uint64_t kSectorSize = 4096;

using Duration = std::chrono::nanoseconds;
// A reading of the process's monotonic clock. Not comparable between processes.
using TimePoint = std::chrono::time_point<std::chrono::steady_clock, Duration>;
// Nanoseconds since 1970.
using WallTime = int64_t;

using namespace std::chrono_literals;

}  // namespace gyrefs::inline base
