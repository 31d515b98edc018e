#include "space_cluster.h"

#include <absl/cleanup/cleanup.h>
#include <gmock/gmock.h>

#include "block/client/versioned_client.h"
#include "block/disk_layout.h"
#include "cluster/cluster_admin.h"
#include "cluster/view_codec.h"
#include "space/row_codec.h"
#include "space/server/space_manager.h"
#include "space/space_checker.h"
#include "space/table_checker.h"
#include "storage/object_inspection.h"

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
  const storage::ObjectInspection object =
      co_await storage::inspect_object(context.environment.runtime, store, kRegionTableObject);
  // A later checkpoint may have deleted the pages.
  if (!object.errors.empty()) co_return make_error(ClusterError::kConflict, object.errors.front());
  co_return parse_region_table(context.membership.get_view().disk_table, object.header, object.entries);
}

}  // namespace

SpaceClusterOptions make_grouped_options(size_t disk_count, size_t group_count) {
  return {.disk_count = disk_count,
          .max_data_shards = Config().max_data_shards,
          .configure_block_server = [=](DiskId disk, BlockServerConfig& server) {
            server.failure_group = fmt::format("group-{}", disk % group_count);
          }};
}

StoredData get_part(const StoredData& stored, uint64_t offset, uint64_t length) {
  const Extent& extent = stored.extents.front();
  const uint64_t padding = offset + length == extent.length ? extent.padding : 0;
  return {{{extent.region, extent.offset + offset, length, padding}}, stored.data.get_slice(offset, length)};
}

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
      simulator_(options.seed, {.max_data_shards = options.max_data_shards,
                                .data_cache_size = options.data_cache_size,
                                .page_cache_size = options.page_cache_size}),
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
  object_stores_[self] = &objects;
  if (options_.run_leader) co_return co_await options_.run_leader(context, objects);
  const auto manager = co_await SpaceManager::open(context.environment, membership, context.server, objects);
  CO_ASSERT_OK(manager);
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
  wait_for_status([](const auto& status) { return status.open_region_count() == 0; });
  wait_for_repair();
  wait_for_reconciliation();
  EXPECT_EQ(get_status().lost_bytes(), 0);
  const TimePoint deadline = simulator_.get_time() + 300s;
  const auto is_disk_up = [&](const PendingTrim& trim) {
    return fixture_.get_node(0).get_membership().get_view().disks[trim.disk].is_up();
  };
  RegionTableContents table;
  std::vector<std::string> data_problems;
  std::vector<AllocatedRows> allocation_differences;
  // A move changes the disks, so the check counts only if the table is the same afterwards.
  for (bool is_stable = false; !is_stable;) {
    table = load_table();
    data_problems = check_data(table);
    allocation_differences = list_allocation_differences(table);
    is_stable = std::ranges::none_of(table.pending_trims, is_disk_up) &&
                load_table().header.SerializeAsString() == table.header.SerializeAsString();
    if (!is_stable) simulator_.run_for(1s);
    ASSERT_LT(simulator_.get_time(), deadline) << "the region table keeps changing";
  }
  EXPECT_THAT(allocation_differences, testing::IsEmpty());
  std::map<RegionId, RangeSet> expected_bytes;
  for (const StoredData& stored : writes) {
    for (const Extent& extent : stored.extents)
      expected_bytes[extent.region].insert(get_padded_range(extent));
  }
  std::map<RegionId, RangeSet> live_bytes;
  for (const auto& [id, region] : table.regions) live_bytes[id] = region.live_bytes;
  EXPECT_THAT(list_extents(live_bytes), testing::ContainerEq(list_extents(expected_bytes)));
  EXPECT_THAT(check_table_consistency(table), testing::IsEmpty());
  EXPECT_THAT(check_table_placement(fixture_.get_node(0).get_membership().get_view().disk_table,
                                    options_.fault_tolerance, table),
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

void SpaceCluster::wait_for_reconciliation() {
  const MemberContext& context = fixture_.get_node(0).get_context();
  block::BlockClient blocks(context.environment, context.membership.get_rpc_client());
  const uint64_t table_id = load_table().header.table_id();
  const TimePoint deadline = simulator_.get_time() + 60s;
  for (DiskId disk = 0; disk < context.membership.get_view().disks.size(); ++disk) {
    while (context.membership.get_view().disks[disk].is_up()) {
      const uint64_t expected_id = context.membership.get_view().disks[disk].boot_id ^ table_id;
      const Result<block::ShardList> list = get_process(0).run(blocks.list_shards(disk, {}));
      if (list.ok() && list->reconciled_boot_id == expected_id) break;
      ASSERT_LT(simulator_.get_time(), deadline) << "disk " << disk << " is not reconciled";
      simulator_.run_for(100ms);
    }
  }
}

std::vector<block::ShardRows> SpaceCluster::list_shards(DiskId disk) {
  const MemberContext& context = fixture_.get_node(0).get_context();
  block::BlockClient blocks(context.environment, context.membership.get_rpc_client());
  std::vector<block::ShardRows> shards;
  for (block::ShardId first;; first = {shards.back().id.region, shards.back().id.version + 1}) {
    const block::ShardList list = get_process(0).run(blocks.list_shards(disk, first)).value();
    if (list.shards.empty()) return shards;
    shards.insert(shards.end(), list.shards.begin(), list.shards.end());
  }
}

std::vector<AllocatedRows> SpaceCluster::list_allocation_differences(const RegionTableContents& table) {
  const std::vector<cluster::DiskState> disks = fixture_.get_node(0).get_membership().get_view().disks;
  std::set<AllocatedRows> expected;
  for (const auto& [id, region] : table.regions) {
    for (const Range& rows : region.get_live_rows().get_ranges()) {
      for (const Shard& shard : region.layout.shards) {
        if (disks[shard.disk].is_up()) expected.insert({shard.disk, id, shard.version, rows.begin, rows.end});
      }
    }
  }
  std::set<AllocatedRows> actual;
  for (DiskId disk = 0; disk < disks.size(); ++disk) {
    if (!disks[disk].is_up()) continue;
    for (const auto& [id, row_set] : list_shards(disk)) {
      for (const Range& rows : row_set.get_ranges())
        actual.insert({disk, id.region, id.version, rows.begin, rows.end});
    }
  }
  std::vector<AllocatedRows> differences;
  std::ranges::set_symmetric_difference(expected, actual, std::back_inserter(differences));
  return differences;
}

void SpaceCluster::release_all_regions() {
  for (size_t node = 0; node < options_.node_count; ++node) {
    if (fixture_.get_node(node).is_joined()) get_process(node).run(get_store(node).release_regions(), 60s);
  }
}

RegionTableContents SpaceCluster::load_table() {
  get_status();
  return read_stored_table();
}

RegionTableContents SpaceCluster::read_stored_table() {
  MemberProcess& leader = *fixture_.find_leader();
  leader.get_process().run(object_stores_.at(leader.get_incarnation())->checkpoint_all());
  for (int attempt = 0;; ++attempt) {
    auto table = get_process(0).run(read_table(fixture_.get_node(0).get_context()));
    if (!has_error(table, ClusterError::kConflict) || attempt == 3) return std::move(table).value();
  }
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

void SpaceCluster::start_drain(DiskId disk) {
  proto::ChangeDiskRequest change;
  change.set_action(proto::ChangeDiskRequest::DRAIN);
  *change.mutable_disk() =
      cluster::encode_disk_entry(make_disk_entry(simulator_.get_config().block_servers[disk]));
  rpc::RpcClient rpc(simulator_.get_environment(), kNoIncarnation);
  ASSERT_OK(simulator_.run(cluster::change_disk(simulator_.get_environment(), rpc, change, 10s)));
}

proto::SpaceInspectDiskReply SpaceCluster::inspect_disk(DiskId disk) {
  proto::SpaceInspectDiskRequest request;
  request.set_disk(disk);
  request.set_closes_regions(true);
  return call<proto::SpaceInspectDiskReply>(request);
}

void SpaceCluster::restart_leader() {
  SimulatedProcess& leader = fixture_.find_leader()->get_process();
  leader.crash();
  leader.restart();
  simulator_.run_for(30s);
  fixture_.wait_until_ready();
}

uint64_t SpaceCluster::find_sector(const RegionLayout& layout, uint64_t row, size_t shard) {
  // The block server writes its logged sectors back within this time.
  simulator_.run_for(200ms);
  const SimulatedDisk::Snapshot sectors = fixture_.get_disk(layout.shards[shard].disk).take_snapshot();
  RowBatch batch{layout, {row, row + 1}, BufferList(layout.shards.size())};
  const uint64_t first_sector = block::DiskLayout(options_.disk_size).data_offset / kSectorSize;
  for (auto sector = sectors.lower_bound(first_sector); sector != sectors.end(); ++sector) {
    batch.shards[shard] = sector->second;
    if (find_invalid_rows(batch)[shard].is_empty()) return sector->first;
  }
  throw std::runtime_error("the disk has no valid sector for the row");
}

void SpaceCluster::corrupt_sector(const RegionLayout& layout, const Extent& extent, size_t shard) {
  fixture_.get_disk(layout.shards[shard].disk)
      .corrupt_sector(find_sector(layout, layout.get_rows(get_byte_range(extent)).begin, shard));
}

}  // namespace gyrefs::space
