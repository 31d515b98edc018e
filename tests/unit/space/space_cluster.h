#pragma once

#include "fixtures/cluster_fixture.h"
#include "simulator/assertions.h"
#include "space/client/extent_store.h"
#include "space/region_table_format.h"
#include "space/space_client.h"
#include "test_data.h"

namespace gyrefs::space {

struct SpaceClusterOptions {
  uint64_t seed = 1;
  size_t disk_count = 6;
  uint32_t fault_tolerance = 2;
  uint32_t max_data_shards = 4;
  uint64_t disk_size = 32 * kMiB;
  size_t node_count = 2;
  // Small by default, so that reads reach the disks.
  uint64_t data_cache_size = 0;
  std::function<void(DiskId, BlockServerConfig&)> configure_block_server;
  // Also bounds the leader's cache of regions.
  uint64_t page_cache_size = 64 * kMiB;
  // If set, each leader runs it in place of the SpaceManager and the recovery of nodes.
  std::function<Task<>(MemberContext, storage::ObjectStore&)> run_leader;
};

// Returns options with the default max_data_shards, which assign the disks to the failure groups in turn.
SpaceClusterOptions make_grouped_options(size_t disk_count, size_t group_count);

// A write whose extents are committed.
struct StoredData {
  std::vector<Extent> extents;
  Buffer data;
};

// A disk, a region, the version of a shard, and the begin and end of a range of rows.
using AllocatedRows = std::array<uint64_t, 5>;

// Returns `length` bytes at `offset` of a write that has one extent.
StoredData get_part(const StoredData& stored, uint64_t offset, uint64_t length);
uint64_t sum_sizes(const std::vector<StoredData>& writes);
void append(std::vector<StoredData>& writes, const std::vector<StoredData>& more);

// A simulated cluster whose leader runs the SpaceManager and recovers fenced members, and whose nodes run
// an ExtentStore. The write rings of the nodes are modelled in memory.
class SpaceCluster {
 public:
  explicit SpaceCluster(const SpaceClusterOptions& options = {});

  Simulator& get_simulator() { return simulator_; }
  ClusterFixture& get_fixture() { return fixture_; }
  SimulatedProcess& get_process(size_t node) { return fixture_.get_node(node).get_process(); }
  // The node must be joined.
  ExtentStore& get_store(size_t node) { return *stores_.at(fixture_.get_node(node).get_incarnation()); }
  uint64_t get_count(std::string_view counter) const { return simulator_.get_counter_total(counter); }

  // Coroutines for a joined node.
  Task<Result<StoredData>> store_data(size_t node, uint64_t size);
  Task<Status> verify_data(size_t node, StoredData stored);
  // Replaces the node's logged extents by a snapshot.
  void trim_log(size_t node);

  // The following run the simulation.
  StoredData write(size_t node, uint64_t size);
  std::vector<StoredData> write_many(size_t node, size_t count, uint64_t max_size);
  // Writes until ENOSPC, with decreasing sizes.
  std::vector<StoredData> fill(size_t node);
  void free(size_t node, const std::vector<StoredData>& writes);
  void expect_readable(size_t node, const std::vector<StoredData>& writes);
  // Releases all regions and waits for repair. The table must then have exactly the bytes of `writes`, with
  // valid sectors in every shard.
  void expect_consistent(const std::vector<StoredData>& writes);
  SpaceUsage get_usage(size_t node = 0) { return get_process(node).run(get_store(node).get_usage()); }
  proto::SpaceStatusReply get_status() { return call<proto::SpaceStatusReply>(proto::SpaceStatusRequest()); }
  proto::SpaceScrubReply scrub(const proto::SpaceScrubRequest& request = {}) {
    return call<proto::SpaceScrubReply>(request);
  }
  void wait_for_status(const std::function<bool(const proto::SpaceStatusReply&)>& predicate);
  void wait_for_repair();
  // Afterwards the table has a pending trim for each row that a rollback has restored.
  void wait_for_reconciliation();
  std::vector<block::ShardRows> list_shards(DiskId disk);
  // Compares the live rows of `table` with those that the block servers which are up have allocated.
  std::vector<AllocatedRows> list_allocation_differences(const RegionTableContents& table);
  void release_all_regions();
  // Returns the table after all changes so far.
  RegionTableContents load_table();
  // The same without a request to the SpaceManager.
  RegionTableContents read_stored_table();
  std::vector<std::string> check_data(const RegionTableContents& table);
  // Restarts a block server with `contents` in place of those of its disk.
  void replace_disk(DiskId disk, SimulatedDisk::Snapshot contents = {});
  void start_drain(DiskId disk);
  // Also closes the regions on `disk`.
  proto::SpaceInspectDiskReply inspect_disk(DiskId disk);
  void restart_leader();
  // Returns the number of the sector that holds `row` of `shard` on its disk.
  uint64_t find_sector(const RegionLayout& layout, uint64_t row, size_t shard);
  // Corrupts the sector of `shard` in the row of the first byte of `extent`.
  void corrupt_sector(const RegionLayout& layout, const Extent& extent, size_t shard);

  template <typename Reply, typename Request>
  Reply call(const Request& request) {
    const MemberContext& context = fixture_.get_node(0).get_context();
    SpaceClient client(context.environment, context.membership);
    return get_process(0).run(client.call<Reply>(request));
  }

  // Runs in each node as its reclaim_space callback, if set.
  std::function<Task<>(ExtentStore&)> reclaim_space;

 private:
  struct WriteRing {
    std::string snapshot;
    std::vector<Extent> logged_extents;
  };

  Task<> run_node(MemberContext context);
  Task<> run_manager(MemberContext context);

  const SpaceClusterOptions options_;
  std::map<Incarnation, ExtentStore*> stores_;
  std::map<Incarnation, storage::ObjectStore*> object_stores_;
  std::map<Incarnation, WriteRing> write_rings_;
  Simulator simulator_;
  ClusterFixture fixture_;
};

}  // namespace gyrefs::space
