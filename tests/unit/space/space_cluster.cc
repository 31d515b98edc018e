#include "space_cluster.h"

#include <absl/cleanup/cleanup.h>
#include <gmock/gmock.h>

#include "block/client/versioned_client.h"
#include "block/disk_layout.h"
#include "space/server/space_manager.h"
#include "space/space_checker.h"

namespace gyrefs::space {
namespace {

Task<> reclaim_nothing() { co_return; }

std::vector<Incarnation> find_members(const cluster::Membership& membership, cluster::MemberState state) {
  std::vector<Incarnation> members;
  for (const auto& [incarnation, member] : membership.get_view().members) {
    if (member.state == state) members.push_back(incarnation);
  }
  return members;
}

Task<> replay_fenced_members(MemberContext context, block::VersionedStore& store) {
  const Incarnation leader = context.membership.get_incarnation();
  for (const Incarnation member : find_members(context.membership, cluster::MemberState::kFenced)) {
    const Epoch epoch = co_await context.cluster_manager->allocate_epoch(leader);
    EXPECT_OK(co_await storage::replay_metadata_log(context.environment, store, member, epoch));
    co_await context.cluster_manager->advance_members(leader, {member},
                                                      cluster::MemberState::kMetadataReplayed);
    // The view lags behind the commit, and a second replay would supersede the writes of the object's new
    // owner.
    while (context.membership.get_view().get_state(member) == cluster::MemberState::kFenced) {
      co_await context.membership.get_view_condition().wait();
    }
  }
}

std::vector<std::array<uint64_t, 3>> list_extents(const std::map<RegionId, RangeSet>& bytes_by_region) {
  std::vector<std::array<uint64_t, 3>> extents;
  for (const auto& [id, bytes] : bytes_by_region) {
    for (const Range& range : bytes.get_ranges()) extents.push_back({id, range.begin, range.end});
  }
  return extents;
}

Task<Result<RegionTableContents>> read_table(MemberContext context) {
  block::VersionedClient store(context.environment, context.membership.get_rpc_client());
  storage::ObjectStore objects(context.environment, store, context.membership.get_incarnation());
  CO_ASSIGN_OR_RETURN(storage::Object* const object, co_await objects.open(kRegionTableObject));
  co_return co_await load_region_table(context.membership.get_view().disk_table, *object);
}

}  // namespace

uint64_t sum_sizes(const std::vector<StoredData>& writes) {
  uint64_t size = 0;
  for (const StoredData& stored : writes) size += stored.data.size();
  return size;
}

void append(std::vector<StoredData>& writes, const std::vector<StoredData>& more) {
  writes.insert(writes.end(), more.begin(), more.end());
}

SpaceCluster::SpaceCluster(const SpaceClusterOptions& options)
    : options_(options),
      simulator_(options.seed,
                 {.max_data_shards = options.max_data_shards, .data_cache_size = options.data_cache_size}),
      fixture_(simulator_, {.block_server_count = options.disk_count,
                            .fault_tolerance = options.fault_tolerance,
                            .disk_size = options.disk_size,
                            .configure_block_server = options.configure_block_server}) {
  fixture_.start([this](MemberContext context) { return run_manager(context); });
  for (size_t node = 0; node < options.node_count; ++node) {
    fixture_.add_node([this](MemberContext context) { return run_node(context); });
  }
  fixture_.wait_until_ready();
  simulator_.run_for(100ms);
}

Task<> SpaceCluster::run_node(MemberContext context) {
  ExtentStore store(context.environment, context.membership, context.server,
                    [&] { return reclaim_space ? reclaim_space(store) : reclaim_nothing(); });
  stores_[context.membership.get_incarnation()] = &store;
  co_await wait_forever();
}

Task<> SpaceCluster::run_manager(MemberContext context) {
  cluster::Membership& membership = context.membership;
  const Incarnation self = membership.get_incarnation();
  while (membership.get_view().leader != self ||
         !find_members(membership, cluster::MemberState::kExpelled).empty()) {
    co_await membership.get_view_condition().wait();
  }
  block::VersionedClient store(context.environment, membership.get_rpc_client());
  co_await replay_fenced_members(context, store);
  storage::ObjectStore objects(context.environment, store, self);
  const auto manager = co_await SpaceManager::open(context.environment, membership, context.server, objects);
  CO_ASSERT_OK(manager);
  object_stores_[self] = &objects;
  ExtentStore extents(context.environment, membership, context.server, reclaim_nothing);
  for (;;) {
    co_await replay_fenced_members(context, store);
    for (const Incarnation member : find_members(membership, cluster::MemberState::kMetadataReplayed)) {
      const WriteRing& ring = write_rings_[member];
      co_await extents.release_regions_of(member, ring.snapshot, ring.logged_extents);
      co_await context.cluster_manager->advance_members(self, {member}, cluster::MemberState::kRecovered);
    }
    co_await membership.get_view_condition().wait_until(context.environment.runtime.get_time() + 1s);
  }
}

Task<Result<StoredData>> SpaceCluster::store_data(size_t node, uint64_t size) {
  MemberProcess& member = fixture_.get_node(node);
  StoredData stored{{}, make_random_data(simulator_.get_random_number(), size)};
  CO_ASSIGN_OR_RETURN(stored.extents, co_await get_store(node).write(stored.data));
  absl::Cleanup discard_if_cancelled = [&, tasks = member.get_context().environment.tasks] {
    if (!tasks->is_cancelled()) get_store(node).discard(stored.extents);
  };
  co_await member.get_membership().wait_for_lease();
  std::move(discard_if_cancelled).Cancel();
  std::ranges::copy(stored.extents,
                    std::back_inserter(write_rings_[member.get_incarnation()].logged_extents));
  get_store(node).commit(stored.extents);
  co_return stored;
}

Task<Status> SpaceCluster::verify_data(size_t node, StoredData stored) {
  std::string actual;
  for (const Extent& extent : stored.extents) {
    CO_ASSIGN_OR_RETURN(const BufferList buffers, co_await get_store(node).read(extent));
    for (const Buffer& buffer : buffers) actual += buffer.get_view();
  }
  EXPECT_TRUE(actual == stored.data.get_view()) << "wrong bytes in a read of size " << stored.data.size();
  co_return Status();
}

void SpaceCluster::trim_log(size_t node) {
  write_rings_[fixture_.get_node(node).get_incarnation()] = {get_store(node).make_snapshot(), {}};
}

StoredData SpaceCluster::write(size_t node, uint64_t size) {
  return get_process(node).run(store_data(node, size), 60s).value();
}

std::vector<StoredData> SpaceCluster::write_many(size_t node, size_t count, uint64_t max_size) {
  std::vector<StoredData> writes(count);
  for (StoredData& stored : writes) stored = write(node, 1 + simulator_.get_random_below(max_size));
  return writes;
}

std::vector<StoredData> SpaceCluster::fill(size_t node) {
  std::vector<StoredData> writes;
  for (uint64_t size = 256 * kSectorPayloadSize; size >= kSectorPayloadSize;) {
    const Result<StoredData> stored = get_process(node).run(store_data(node, size), 60s);
    if (stored.ok()) {
      writes.push_back(*stored);
    } else {
      EXPECT_ERROR(ENOSPC, stored);
      EXPECT_LT(get_usage(node).free_bytes, 2 * size);
      size /= 16;
    }
  }
  return writes;
}

void SpaceCluster::free(size_t node, const std::vector<StoredData>& writes) {
  std::vector<Extent> extents;
  for (const StoredData& stored : writes) std::ranges::copy(stored.extents, std::back_inserter(extents));
  get_process(node).run(get_store(node).free(extents));
}

void SpaceCluster::expect_readable(size_t node, const std::vector<StoredData>& writes) {
  for (const StoredData& stored : writes) EXPECT_OK(get_process(node).run(verify_data(node, stored), 60s));
}

void SpaceCluster::expect_consistent(const std::vector<StoredData>& writes) {
  release_all_regions();
  wait_for_status(
      [](const auto& status) { return status.open_region_count() == 0 && status.quarantined_bytes() == 0; });
  wait_for_repair();
  EXPECT_EQ(get_status().lost_bytes(), 0);
  RegionTableContents table;
  std::vector<std::string> data_problems;
  // A widening vacates sectors that the loaded table names, so it invalidates a concurrent check.
  for (std::optional<uint64_t> widened_count; widened_count != get_count("probe_space_region_widened");) {
    widened_count = get_count("probe_space_region_widened");
    table = load_table();
    data_problems = check_data(table);
  }
  std::map<RegionId, RangeSet> expected_bytes;
  for (const StoredData& stored : writes) {
    for (const Extent& extent : stored.extents) expected_bytes[extent.region].insert(get_byte_range(extent));
  }
  std::map<RegionId, RangeSet> live_bytes;
  for (const auto& [id, region] : table.regions) live_bytes[id] = region.live_bytes;
  EXPECT_THAT(list_extents(live_bytes), testing::ContainerEq(list_extents(expected_bytes)));
  EXPECT_THAT(table.quarantines, testing::IsEmpty());
  EXPECT_THAT(check_region_table(fixture_.get_node(0).get_membership().get_view().disk_table, table),
              testing::IsEmpty());
  EXPECT_THAT(data_problems, testing::IsEmpty());
  expect_readable(options_.node_count - 1, writes);
}

void SpaceCluster::wait_for_status(const std::function<bool(const proto::SpaceStatusReply&)>& predicate) {
  const TimePoint deadline = simulator_.get_time() + 180s;
  while (!predicate(get_status())) {
    if (simulator_.get_time() > deadline)
      throw std::runtime_error("the expected space status was not reached");
    simulator_.run_for(250ms);
  }
}

void SpaceCluster::wait_for_repair() {
  fixture_.wait_until_ready();
  wait_for_status([](const auto& status) {
    return status.degraded_region_count() == 0 && status.repair_backlog_bytes() == 0;
  });
}

void SpaceCluster::release_all_regions() {
  for (size_t node = 0; node < options_.node_count; ++node) {
    if (fixture_.get_node(node).is_joined()) get_process(node).run(get_store(node).release_regions(), 60s);
  }
}

RegionTableContents SpaceCluster::load_table() {
  get_status();
  MemberProcess& leader = *fixture_.find_leader();
  leader.get_process().run(object_stores_.at(leader.get_incarnation())->checkpoint_all());
  return get_process(0).run(read_table(fixture_.get_node(0).get_context())).value();
}

std::vector<std::string> SpaceCluster::check_data(const RegionTableContents& table) {
  const MemberContext& context = fixture_.get_node(0).get_context();
  block::BlockClient blocks(context.environment, context.membership.get_rpc_client());
  std::vector<std::string> problems;
  for (const auto& [id, region] : table.regions) {
    std::ranges::copy(get_process(0).run(check_region_data(get_process(0), blocks, region)).problems,
                      std::back_inserter(problems));
  }
  return problems;
}

void SpaceCluster::replace_disk(DiskId disk, SimulatedDisk::Snapshot contents) {
  fixture_.get_block_server(disk).crash();
  fixture_.get_disk(disk).restore_snapshot(std::move(contents));
  fixture_.get_block_server(disk).restart();
}

void SpaceCluster::corrupt_sector(const RegionLayout& layout, const Extent& extent, size_t shard) {
  // A later write-back of the block server's logged sectors would replace the corrupt one.
  simulator_.run_for(200ms);
  const Range sectors = layout.shards[shard].get_sectors(layout.get_rows(get_byte_range(extent)));
  fixture_.get_disk(layout.shards[shard].disk)
      .corrupt_sector(block::DiskLayout(options_.disk_size).data_offset / kSectorSize + sectors.begin);
}

}  // namespace gyrefs::space
