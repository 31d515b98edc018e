#pragma once

#include <array>
#include <string>
#include <vector>

#include "base/types.h"

namespace gyrefs::inline base {

struct Address {
  std::string host;
  uint16_t port = 0;

  std::string to_string() const { return host + ":" + std::to_string(port); }
  auto operator<=>(const Address&) const = default;
};

struct BlockServerConfig {
  std::string name;
  Address address;
  std::string failure_group;
  std::string disk_path;
  uint64_t disk_size = 0;
  // It holds no versioned blocks. Like is_added, it means that the cluster was not formatted with it.
  bool is_data_only = false;
  bool is_added = false;
  // It has left the cluster. The entry remains because the initial entries identify the cluster.
  bool is_removed = false;

  bool is_initial() const { return !is_data_only && !is_added; }
};

struct ManagerConfig {
  std::string name;
  Address address;
};

// Selects the ranges of data token grants and revokes. kClassic is the block-rounded, always widened policy
// of GPFS. It is off because unaligned writers revoke each other's tokens under it; it exists for comparisons
// (journal/token-grant-policy.md).
enum class TokenPolicy : uint8_t { kAdaptive, kClassic };

using ClusterKey = std::array<uint8_t, 32>;

// timeouts.h shows how these two add up to the limit of a system call.
constexpr Duration kDefaultLeaseDuration = 4s;
constexpr Duration kDefaultOperationTimeout = 55s;
// The default with disk formats 1 and 2. The change to kDefaultLeaseDuration needs no
// previous_lease_duration.
constexpr Duration kFormerDefaultLeaseDuration = 10s;

// The configuration of one process. config_keys.cc lists the settings that all processes must share.
struct Config {
  std::string cluster_name;
  std::string key_path;
  // Every connection proves it. ProcessContext loads it from key_path.
  ClusterKey cluster_key{};
  // The initial ones come first. Once the cluster has started, its DiskTable lists the disks, and this list
  // only gives a block server its own settings, and the addresses to use until a cluster manager answers.
  std::vector<BlockServerConfig> block_servers;
  // Raised while the whole cluster is stopped, it makes the DiskTable take the addresses in block_servers.
  uint32_t address_generation = 0;
  std::vector<ManagerConfig> managers;

  // Number of failure groups that may fail together.
  uint32_t fault_tolerance = 0;
  // Upper bound of the data shards in a stripe. 1 selects replication.
  uint32_t max_data_shards = 16;

  Duration lease_duration = kDefaultLeaseDuration;
  // Lets the block servers change their stored lease_duration from this value to the one above. 0 if unset.
  Duration previous_lease_duration{};
  // Returns the stored values that lease_duration may replace. 0 stands for none.
  std::array<Duration, 2> list_previous_lease_durations() const {
    return {previous_lease_duration,
            lease_duration == kDefaultLeaseDuration ? kFormerDefaultLeaseDuration : 0s};
  }
  // A file system call fails with EIO after this time.
  Duration operation_timeout = kDefaultOperationTimeout;
  // A node whose lease has ended keeps its descriptors, locks and calls if it returns within this time of its
  // last renewal. With 0, the end of a lease is an expulsion.
  Duration expulsion_timeout = 30s;
  // The processes that keep a lost file lock are terminated after this time. 0 disables that.
  Duration lost_lock_timeout = 30s;
  // Maximum age of a dirty write before its flush starts.
  Duration flush_interval = 100ms;
  // The background scrub verifies all stored data once in this time. 0 disables it.
  Duration scrub_interval = 14 * 24h;
  // Each daemon serves Prometheus metrics on the first free port from this one on. 0 disables that. It is off
  // because the endpoint has no authentication; set it on a trusted network (journal/observability.md).
  uint16_t metrics_port = 0;

  // The kernel splits a larger read or write into several requests. The default takes 16 MiB from any
  // buffers.
  uint64_t fuse_request_size = 32 * kMiB;
  // The data that a mount copies from the threads that wait to extend a file, to store it ahead of their
  // requests. 0 turns that off.
  uint64_t write_prefetch_size = 256 * kMiB;
  // The data of the writes to buffered files that have returned, and are not durable yet. 0 makes every write
  // of this node durable. 16 MiB make small writes several times faster. It is off by default, because the
  // kernel does not report sync and syncfs, which then confirm nothing
  // (journal/bugs/sync-of-buffered-files.md). Set it where programs use fsync or close.
  uint64_t write_buffer_size = 0;
  // A write of at most this size goes into the recovery log, and not into an extent of its own.
  uint64_t logged_payload_limit = 16 * kKiB;
  // A block server makes a shard write of at most this size durable in its disk log, and writes it to the
  // data area later (journal/small-write-cost.md).
  uint64_t logged_shard_limit = 32 * kKiB;
  // Soft limit of each recovery log ring.
  uint64_t log_size = 8 * kMiB;
  // Soft limit of the serialized size of a B+tree page.
  uint64_t page_size = 16 * kKiB;
  // An object gets one more partition for this many pages. The configuration file has no key for it.
  uint64_t pages_per_partition = 16;

  uint64_t data_cache_size = 256 * kMiB;
  uint64_t page_cache_size = 64 * kMiB;
  uint64_t block_server_cache_size = 1 * kGiB;
  // A block server keeps this many bytes of objects in its disk log and index, and the others in pages. 0
  // derives it from the disk size. Only tests set it.
  uint64_t resident_metadata_size = 0;
  // Number of unused inodes for which a node keeps tokens.
  uint64_t inode_cache_count = 16384;
  // Once this many appends to a file share a commit, their senders use relays.
  uint64_t append_relay_threshold = 64;
  // Number of nodes that share a relay.
  uint64_t append_group_size = 64;
  bool use_direct_io = true;
  // A change sets a file's time back if that leads the node's clock by more than this.
  Duration max_clock_skew = 1s;
  // Permits MAP_SHARED on O_RDONLY descriptors, for numpy.memmap and similar readers. Off because those
  // descriptors then read through the page cache: a read can see a part of a write, and slows later appends.
  // Turn it on for nodes whose programs map finished files. See journal/shared-mappings.md.
  bool allow_read_only_mappings = false;
  // The kernel caches attributes and names under this node's tokens, which saves most requests of a path and
  // of `stat`. Off because the kernel's timeouts stop while a virtual machine is paused or a machine is
  // suspended, and it can then give outdated results. Turn it on where neither happens. See
  // journal/kernel-cache.md.
  bool use_kernel_cache = false;
  // Cleared by the mount option noatime. No key of the file sets it.
  bool updates_access_times = true;
  TokenPolicy token_policy = TokenPolicy::kAdaptive;
};

}  // namespace gyrefs::inline base
