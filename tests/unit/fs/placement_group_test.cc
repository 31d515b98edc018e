// Moves and splits of placement groups, in a whole cluster whose managers keep the initial configuration.
#include <gtest/gtest-spi.h>

#include "block/client/disk_table_fetch.h"
#include "block/placement.h"
#include "cluster/cluster_admin.h"
#include "cluster/cluster_record.h"
#include "cluster/vote_client.h"
#include "file_system_fixture.h"
#include "fsck/fsck.h"
#include "manager/disk_operations.h"
#include "runtime/combinators.h"
#include "simulator/disabled_guard.h"

namespace gyrefs::fs {
namespace {

class PlacementGroupTest : public testing::Test {
 protected:
  static constexpr uint64_t kDiskSize = 64 * kMiB;
  static constexpr size_t kFileCount = 24;

  ~PlacementGroupTest() override {
    for (const auto& process : simulator_.get_processes()) {
      if (!process->is_crashed()) process->crash();
    }
  }

  void start_cluster(uint32_t fault_tolerance, size_t server_count) {
    simulator_.get_config().fault_tolerance = fault_tolerance;
    servers_ = cluster_.emplace(simulator_, server_count, kDiskSize, 2).block_servers;
    disks_ = cluster_->disks;
    start_node();
    for (size_t index = 0; index < kFileCount; ++index) add_file();
  }

  void start_node() { nodes_.emplace_back(simulator_.add_process(fmt::format("node-{}", nodes_.size()))); }

  // Its contents are in its inode.
  void add_file() {
    inodes_.push_back(nodes_.back().create_file(std::to_string(inodes_.size())));
    nodes_.back().write(inodes_.back(), 0, std::to_string(inodes_.back()));
  }

  // Reads through a new node, after a recovery of the previous one.
  void expect_files() {
    nodes_.back().get_process().crash();
    start_node();
    for (const InodeId inode : inodes_) EXPECT_EQ(nodes_.back().read_file(inode), std::to_string(inode));
  }

  void add_disk(bool is_data_only = false) {
    const std::string name = fmt::format("block-server-{}", servers_.size());
    Config config = simulator_.get_config();
    config.block_servers.push_back({name, {name, 7000}, name, name, kDiskSize, is_data_only, !is_data_only});
    ASSERT_OK(simulator_.run(operations_.add_disk(make_disk_entry(config.block_servers.back()), false)));
    SimulatedProcess* process = servers_.emplace_back(&simulator_.add_process(name));
    process->start(
        [process, config, disk = disks_.emplace_back(&simulator_.add_disk(kDiskSize))](Environment) {
          return run_simulated_block_server(*process, config, *disk, config.block_servers.size() - 1);
        });
  }

  Status remove_disk(DiskId disk) {
    return simulator_.run(operations_.remove_disk(servers_[disk]->get_host()), 5min);
  }

  const DiskTable& get_table() const {
    return nodes_.back().get_instance().get_context().membership.get_view().disk_table;
  }
  const PlacementGroup& get_record_group() const {
    return get_table()
        .groups[block::get_replica_set(block::KeySpace::kClusterRecord, 0, get_table().groups.size())];
  }
  bool is_moving() const {
    return std::ranges::any_of(get_table().groups, [](const auto& group) { return group.move.has_value(); });
  }

  // Adds files meanwhile, until no group has moved for a lease period.
  void wait_for_moves() {
    const TimePoint deadline = simulator_.get_time() + 5min;
    for (TimePoint idle_time = simulator_.get_time(); simulator_.get_time() < idle_time + 10s;) {
      ASSERT_LT(simulator_.get_time(), deadline);
      add_file();
      simulator_.run_for(100ms);
      if (is_moving()) idle_time = simulator_.get_time();
    }
  }

  void restart_cluster(std::initializer_list<DiskId> disks) {
    std::vector<SimulatedProcess*> processes = cluster_->managers;
    for (const DiskId disk : disks) processes.push_back(servers_[disk]);
    for (SimulatedProcess* process : processes) process->crash(CrashKind::kPowerLoss);
    for (SimulatedProcess* process : processes) process->restart();
  }

  Result<fsck::FsckReport> try_repair(std::set<std::string> absent_disks = {}) {
    const auto server = create_server(simulator_.get_driver());
    const fsck::RepairLog log = [](const std::string&) {};
    return simulator_.run(
        fsck::repair_file_system(simulator_.get_environment(), *server, log, std::move(absent_disks)));
  }

  void run_repair() {
    const auto report = try_repair();
    ASSERT_OK(report);
    EXPECT_THAT(report->problems, testing::IsEmpty());
  }

  Simulator simulator_{1};
  std::optional<SimulatedCluster> cluster_;
  manager::DiskOperations operations_{simulator_.get_environment(), [](const manager::DiskProgress&) {}};
  // By DiskId.
  std::vector<SimulatedProcess*> servers_;
  std::vector<SimulatedDisk*> disks_;
  std::deque<TestNode> nodes_;
  std::vector<InodeId> inodes_;
};

TEST_F(PlacementGroupTest, AddressChangesWhileTheDiskTableKeepsChanging) {
  start_cluster(1, 3);
  servers_[0]->crash();
  DiskEntry entry = get_table().entries[0];
  ++entry.address.port;
  const auto add_entries = [&]() -> Task<> {
    for (int index = 0;; ++index) {
      const std::string name = fmt::format("added-{}", index);
      const DiskEntry added =
          make_disk_entry({name, {name, 7000}, entry.failure_group, name, kDiskSize, true});
      const Status status = co_await operations_.add_disk(added, false);
      EXPECT_OK(status);
      co_await simulator_.get_driver().sleep_for(1s);
    }
  };
  TaskGroup tasks(simulator_.get_driver());
  tasks.spawn(add_entries());
  EXPECT_OK(simulator_.run(operations_.replace_disk(entry, false), 5min));
}

TEST_F(PlacementGroupTest, AddedDisksGetAnEvenShare) {
  start_cluster(1, 3);
  for (int count = 0; count < 3; ++count) add_disk();
  wait_for_moves();
  ASSERT_EQ(get_table().groups.size(), 8);
  for (DiskId disk = 0; disk < 6; ++disk) EXPECT_EQ(get_table().count_replicas(disk), 4) << disk;
  restart_cluster({0, 1, 2, 3, 4, 5});
  expect_files();
}

TEST_F(PlacementGroupTest, RecordIsFoundThroughTheLastInitialDisk) {
  start_cluster(1, 3);
  EXPECT_ERROR(ENOSPC, remove_disk(0));
  for (int count = 0; count < 3; ++count) add_disk();
  for (const DiskId disk : {0, 1}) {
    ASSERT_OK(remove_disk(disk));
    servers_[disk]->crash();
  }
  wait_for_moves();
  restart_cluster({2, 3, 4, 5});
  expect_files();
  ASSERT_OK(remove_disk(2));
  servers_[2]->crash();
  expect_files();
}

TEST_F(PlacementGroupTest, GroupsOfADeadDiskAreRebuiltAndReturn) {
  start_cluster(1, 4);
  servers_[0]->crash();
  ASSERT_TRUE(simulator_.run_until([&] { return get_table().count_replicas(0) == 0; }, 1h));
  // A second failure is tolerated again.
  servers_[1]->crash();
  expect_files();
  servers_[0]->restart();
  servers_[1]->restart();
  ASSERT_TRUE(simulator_.run_until([&] { return get_table().count_replicas(0) == 3 && !is_moving(); }, 1h));
  expect_files();
}

TEST_F(PlacementGroupTest, OnlyCopyMovesWhileItIsWritten) {
  start_cluster(0, 1);
  add_disk();
  add_disk();
  wait_for_moves();
  EXPECT_GT(get_table().count_replicas(1), 0);
  expect_files();
}

TEST_F(PlacementGroupTest, SwitchCompletesWhileAnotherReplicaIsDown) {
  start_cluster(1, 3);
  add_disk();
  const auto has_switched = [](const PlacementGroup& group) { return group.move && group.move->is_switched; };
  ASSERT_TRUE(simulator_.run_until([&] { return is_moving(); }, 60s));
  const PlacementGroup group =
      *std::ranges::find_if(get_table().groups, [](const auto& entry) { return entry.move.has_value(); });
  servers_[group.slots[(group.move.value().slot + 1) % 3].disk]->crash();
  ASSERT_TRUE(
      simulator_.run_until([&] { return std::ranges::any_of(get_table().groups, has_switched); }, 60s));
  wait_for_moves();
  EXPECT_GT(simulator_.get_counter_total("probe_catch_up_by_timeout"), 0);
  expect_files();
}

TEST_F(PlacementGroupTest, OldVoterRemainsForTheLengthOfALeaderLease) {
  start_cluster(1, 3);
  add_disk();
  TaskGroup removal(simulator_.get_driver());
  removal.spawn([](manager::DiskOperations& operations) -> Task<> {
    EXPECT_OK(co_await operations.remove_disk("block-server-0"));
  }(operations_));
  const auto is_switched = [&] {
    const std::optional<ReplicaMove>& move = get_record_group().move;
    return move && move->is_switched;
  };
  ASSERT_TRUE(simulator_.run_until(is_switched, 60s));
  const TimePoint switch_time = simulator_.get_time();
  ASSERT_TRUE(simulator_.run_until([&] { return !is_switched(); }, 60s));
  EXPECT_GE(simulator_.get_time() - switch_time, LeaseTiming(simulator_.get_config()).leader.duration);
}

TEST_F(PlacementGroupTest, VotesDuringAMoveNeedBothMajorities) {
  start_cluster(1, 4);
  DiskTable table = get_table();
  table.groups = {{.slots = {{0}, {1}, {2}}, .move = ReplicaMove{0, 0, 3}}};
  rpc::RpcClient rpc(simulator_.get_environment(), kNoIncarnation);
  cluster::VoteClient votes(simulator_.get_environment(), rpc, 1);
  const auto has_quorum = [&] {
    return simulator_.run(votes.collect_votes(proto::LeaderVoteRequest::QUERY, &table)).has_quorum;
  };
  servers_[2]->crash();
  EXPECT_TRUE(has_quorum());
  servers_[3]->crash();
  EXPECT_FALSE(has_quorum());
}

TEST_F(PlacementGroupTest, ClientThatHasMissedASplitGetsNoAnswerFromTheOldSet) {
  start_cluster(1, 3);
  const Incarnation incarnation = nodes_.back().get_incarnation();
  SimulatedProcess& process = simulator_.add_process("outdated");
  rpc::RpcClient rpc(process.get_environment(), incarnation);
  block::VersionedClient blocks(process.get_environment(), rpc);
  const block::BlockKey key{block::KeySpace::kWriteLog, 1001, 1};
  ASSERT_NE(block::get_replica_set(key.space, key.owner, 2), 0);
  process.run(blocks.write(key, {1, 1}, "value"));
  add_disk();
  wait_for_moves();

  std::optional<block::VersionedValue> result;
  TaskGroup read(process);
  read.spawn(runtime::internal::store_result(blocks.read(key), result));
  simulator_.run_for(10s);
  EXPECT_FALSE(result);
  process.get_environment().disk_directory.adopt_table(get_table());
  simulator_.run_for(10s);
  EXPECT_EQ(result.value_or(block::VersionedValue()).value, "value");
}

TEST_F(PlacementGroupTest, ClientThatHasMissedASplitListsEveryKey) {
  start_cluster(1, 3);
  SimulatedProcess& process = simulator_.add_process("outdated");
  rpc::RpcClient rpc(process.get_environment(), nodes_.back().get_incarnation());
  block::VersionedClient blocks(process.get_environment(), rpc);
  for (uint64_t owner = 1000; owner < 1020; ++owner)
    process.run(blocks.write({block::KeySpace::kWriteLog, owner, 1}, {1, 1}, "value"));
  add_disk();
  wait_for_moves();

  std::optional<std::vector<block::BlockKey>> keys;
  TaskGroup listing(process);
  listing.spawn(runtime::internal::store_result(blocks.list_keys(block::KeySpace::kWriteLog), keys));
  simulator_.run_for(10s);
  process.get_environment().disk_directory.adopt_table(get_table());
  simulator_.run_for(10s);
  EXPECT_EQ(std::ranges::count_if(keys.value_or(std::vector<block::BlockKey>()),
                                  [](const block::BlockKey& key) { return key.owner >= 1000; }),
            20);
}

// The leader has committed a split that moves the cluster record to a new replica set, and no block server
// has received the new disk table.
class UnpublishedSplitTest : public PlacementGroupTest {
 protected:
  void SetUp() override {
    start_cluster(1, 3);
    add_disk();
    ASSERT_NE(block::get_replica_set(block::KeySpace::kClusterRecord, 0, 2), 0);
    ASSERT_TRUE(
        simulator_.run_until([&] { return std::ranges::any_of(cluster_->managers, has_split_table); }, 60s));
    ASSERT_TRUE(std::ranges::none_of(servers_, has_split_table));
    leader_ = *std::ranges::find_if(cluster_->managers, has_split_table);
    term_count_ = simulator_.get_counter_total("leader_term_count");
  }

  static bool has_split_table(SimulatedProcess* process) {
    return process->get_environment().disk_directory.get_table().groups.size() > 1;
  }

  void expect_election() {
    ASSERT_TRUE(simulator_.run_until(
        [&] { return simulator_.get_counter_total("leader_term_count") > term_count_; }, 5s));
    wait_for_moves();
    expect_files();
  }

  SimulatedProcess* leader_ = nullptr;
  uint64_t term_count_ = 0;
};

TEST_F(UnpublishedSplitTest, StandbyManagerReplacesACrashedLeader) {
  for (const SimulatedProcess* server : servers_)
    simulator_.get_network().partition(leader_->get_host(), server->get_host());
  ASSERT_TRUE(
      simulator_.run_until([&] { return std::ranges::all_of(cluster_->managers, has_split_table); }, 1s));
  leader_->crash();
  expect_election();
}

TEST_F(UnpublishedSplitTest, OnlyManagerRegainsItsRoleAfterAPause) {
  leader_->pause();
  for (SimulatedProcess* manager : cluster_->managers) {
    if (manager != leader_) manager->crash();
  }
  simulator_.run_for(5s);
  leader_->resume();
  expect_election();
}

TEST_F(PlacementGroupTest, ReplacedServerThatStartsAgainDoesNotDisableItsReplacement) {
  start_cluster(1, 3);
  simulator_.run_for(1min);
  servers_[0]->crash();
  Config config = simulator_.get_config();
  config.block_servers[0].address.host = "replacement";
  ASSERT_OK(simulator_.run(operations_.replace_disk(make_disk_entry(config.block_servers[0]), false), 5min));
  SimulatedProcess* process = &simulator_.add_process("replacement");
  process->start([process, config, disk = &simulator_.add_disk(kDiskSize)](Environment) {
    return run_simulated_block_server(*process, config, *disk, 0);
  });
  simulator_.run_for(1min);
  servers_[1]->crash();
  for (int count = 0; count < 5; ++count) {
    servers_[0]->restart();
    simulator_.run_for(5s);
    servers_[0]->crash();
  }
  expect_files();
  EXPECT_EQ(simulator_.get_counter_total("probe_metadata_loss"), 0);
}

class SwappedDiskTest : public PlacementGroupTest {
 protected:
  InodeId write_file(const std::string& name, const std::string& contents) {
    const InodeId inode = nodes_.back().create_file(name);
    nodes_.back().write(inode, 0, contents);
    return inode;
  }

  void stop_node() {
    nodes_.back().shut_down();
    simulator_.run_for(30s);
  }

  PlacementGroup get_region_table_group() const {
    const std::vector<PlacementGroup>& groups = get_table().groups;
    return groups[block::get_replica_set(block::KeySpace::kObject, kRegionTableObject, groups.size())];
  }

  // The first call swaps in zeroed disks, and the second the original ones.
  void swap_disks(const PlacementGroup& group) {
    for (SimulatedProcess* process : cluster_->managers) process->crash();
    for (SimulatedProcess* process : servers_) process->crash();
    simulator_.run_for(1s);
    for (const ReplicaSlot& slot : group.slots) {
      SimulatedDisk& disk = *disks_[slot.disk];
      disk.restore_snapshot(std::exchange(snapshots_[slot.disk], disk.take_snapshot()));
    }
    for (SimulatedProcess* process : servers_) process->restart();
    for (SimulatedProcess* process : cluster_->managers) process->restart();
    simulator_.run_for(30s);
  }

  // Runs a node for one minute, which may be unable to finish its mount.
  void attempt_mount() {
    SimulatedProcess& process = simulator_.add_process("node-during-swap");
    process.start([&process](Environment environment) -> Task<> {
      const auto server = create_server(process);
      Node node(environment, *server, process.get_host());
      co_await node.wait_until_ready();
      co_await wait_forever();
    });
    simulator_.run_for(1min);
    process.crash();
  }

  void expect_blank_disks(const PlacementGroup& group) {
    for (const ReplicaSlot& slot : group.slots) EXPECT_TRUE(disks_[slot.disk]->take_snapshot().empty());
  }

  const std::string contents_ = std::string(4 * kMiB, 'a');
  std::map<DiskId, SimulatedDisk::Snapshot> snapshots_;
};

TEST_F(SwappedDiskTest, FileDataSurvivesAStartWithoutTheReplicasOfTheRegionTable) {
  start_cluster(1, 6);
  const InodeId inode = write_file("large", contents_);
  const PlacementGroup group = get_region_table_group();
  stop_node();
  swap_disks(group);
  swap_disks(group);
  start_node();
  EXPECT_TRUE(nodes_.back().read_file(inode) == contents_);
}

TEST_F(SwappedDiskTest, FileDataSurvivesAMountWithoutTheReplicasOfTheRegionTable) {
  start_cluster(1, 6);
  const InodeId inode = write_file("large", contents_);
  const PlacementGroup group = get_region_table_group();
  stop_node();
  swap_disks(group);
  attempt_mount();
  expect_blank_disks(group);
  swap_disks(group);
  start_node();
  EXPECT_TRUE(nodes_.back().read_file(inode) == contents_);
}

// The rollback undoes a fence but no stamp, so only the fence tables of the other disks expose it.
TEST_F(SwappedDiskTest, ClusterRecordThatIsOlderThanAFenceTableIsRestored) {
  start_cluster(1, 6);
  const InodeId inode = write_file("large", contents_);
  const PlacementGroup group = get_record_group();
  stop_node();
  const auto get_stamp_count = [&] { return simulator_.get_counter_total("disk_stamp_count"); };
  const uint64_t previous_stamp_count = get_stamp_count();
  ASSERT_TRUE(simulator_.run_until([&] { return get_stamp_count() > previous_stamp_count; }, 1min));
  simulator_.run_for(2s);
  const uint64_t stamp_count = get_stamp_count();
  for (const ReplicaSlot& slot : group.slots) snapshots_[slot.disk] = disks_[slot.disk]->take_snapshot();
  for (int count = 0; count < 5; ++count) {
    start_node();
    nodes_.back().shut_down();
    simulator_.run_for(500ms);
  }
  ASSERT_EQ(get_stamp_count(), stamp_count);
  swap_disks(group);
  ASSERT_GT(simulator_.get_counter_total("probe_cluster_record_restored"), 0);
  run_repair();
  start_node();
  EXPECT_TRUE(nodes_.back().read_file(inode) == contents_);
}

TEST_F(SwappedDiskTest, NoLeaderIsElectedWithoutTheReplicasOfTheClusterRecord) {
  start_cluster(1, 6);
  const InodeId inode = write_file("large", contents_);
  const PlacementGroup group = get_record_group();
  stop_node();
  const uint64_t term_count = simulator_.get_counter_total("leader_term_count");
  swap_disks(group);
  EXPECT_EQ(simulator_.get_counter_total("leader_term_count"), term_count);
  expect_blank_disks(group);
  swap_disks(group);
  EXPECT_EQ(simulator_.get_counter_total("probe_cluster_record_restored"), 0);
  start_node();
  EXPECT_TRUE(nodes_.back().read_file(inode) == contents_);
}

TEST_F(SwappedDiskTest, RecordsAreRecoveredAfterTheLossOfTheRootBlock) {
  simulator_.get_config().max_data_shards = 1;
  start_cluster(1, 6);
  for (int index = 0; index < 24; ++index) write_file(fmt::format("large-{}", index), contents_);
  EXPECT_TRUE(nodes_.back().get_instance().get_context().membership.get_view().damage.is_empty());
  const PlacementGroup group = get_region_table_group();
  stop_node();
  swap_disks(group);
  run_repair();
  EXPECT_GT(simulator_.get_counter_total("probe_space_record_recovered"), 0);
}

TEST_F(SwappedDiskTest, RepairFreesTheShardsOfLostRecords) {
  // These files take more than half of the capacity.
  constexpr int kLargeFileCount = 40;
  start_cluster(1, 6);
  for (int index = 0; index < kLargeFileCount; ++index) write_file(fmt::format("old-{}", index), contents_);
  const PlacementGroup group = get_region_table_group();
  stop_node();
  swap_disks(group);
  run_repair();
  start_node();
  for (int index = 0; index < kLargeFileCount; ++index)
    EXPECT_TRUE(nodes_.back().read_file(write_file(fmt::format("new-{}", index), contents_)) == contents_);
}

class SwapWithFilesTest : public SwappedDiskTest {
 protected:
  void write_closed_files() {
    for (int index = 0; index < 8; ++index) {
      const InodeId inode = large_inodes_.emplace_back(write_file(fmt::format("large-{}", index), contents_));
      const FileHandle file = nodes_.back().get_handle(inode);
      ASSERT_OK(nodes_.back().run([file](FileSystem& file_system) { return file_system.flush(file); }));
    }
  }

  size_t count_lost_files() {
    start_node();
    return std::ranges::count_if(large_inodes_, [this](InodeId inode) {
      return nodes_.back().try_to_read(inode).value_or("") != contents_;
    });
  }

  size_t count_lost_files_after_repair() {
    run_repair();
    return count_lost_files();
  }

  // The swap has been an ordinary outage, which needs no repair.
  void expect_no_loss() {
    EXPECT_EQ(count_lost_files(), 0);
    nodes_.back().shut_down();
    EXPECT_THAT(run_checker(simulator_, /*repairs=*/false).problems, testing::IsEmpty());
    EXPECT_EQ(simulator_.get_counter_total("probe_metadata_loss"), 0);
  }

  std::vector<InodeId> large_inodes_;
};

// The parameter is the replica set whose disks are swapped.
class SwapWithDeadNodeTest : public SwapWithFilesTest, public testing::WithParamInterface<size_t> {};

TEST_P(SwapWithDeadNodeTest, FilesSurviveAStartWithoutAMount) {
  start_cluster(1, 6);
  write_closed_files();
  const PlacementGroup group = get_table().groups.at(GetParam());
  nodes_.back().get_process().crash();
  swap_disks(group);
  swap_disks(group);
  expect_no_loss();
}

TEST_P(SwapWithDeadNodeTest, FilesOfADeadNodeSurviveAMountDuringTheSwap) {
  start_cluster(1, 6);
  write_closed_files();
  const PlacementGroup group = get_table().groups.at(GetParam());
  nodes_.back().get_process().crash();
  swap_disks(group);
  attempt_mount();
  swap_disks(group);
  expect_no_loss();
}

// The leader has not yet seen the disks as down when their replacements request admission.
TEST_P(SwapWithDeadNodeTest, FilesSurviveASwapUnderARunningLeader) {
  start_cluster(1, 6);
  write_closed_files();
  const PlacementGroup group = get_table().groups.at(GetParam());
  nodes_.back().get_process().crash();
  for (const bool is_return : {false, true}) {
    for (const ReplicaSlot& slot : group.slots) servers_[slot.disk]->crash();
    for (const ReplicaSlot& slot : group.slots) {
      SimulatedDisk& disk = *disks_[slot.disk];
      disk.restore_snapshot(std::exchange(snapshots_[slot.disk], disk.take_snapshot()));
      servers_[slot.disk]->restart();
      simulator_.run_for(500ms);
    }
    simulator_.run_for(30s);
    if (!is_return) expect_blank_disks(group);
  }
  expect_no_loss();
}

// The leader moves the replicas and shards of disks that stay down.
TEST_P(SwapWithDeadNodeTest, FilesSurviveALongSwap) {
  start_cluster(1, 6);
  write_closed_files();
  const PlacementGroup group = get_table().groups.at(GetParam());
  nodes_.back().get_process().crash();
  swap_disks(group);
  simulator_.run_for(5min);
  swap_disks(group);
  expect_no_loss();
}

INSTANTIATE_TEST_SUITE_P(ReplicaSets, SwapWithDeadNodeTest, testing::Range<size_t>(0, 6));

// The parameter is the only disk that is not swapped.
class SwapWithOneSurvivorTest : public SwapWithDeadNodeTest {};

TEST_P(SwapWithOneSurvivorTest, FilesSurviveAStartWithoutAMount) {
  start_cluster(1, 6);
  stop_node();
  // The next leader has a stored region table, and keeps its changes in its log.
  swap_disks({});
  start_node();
  write_closed_files();
  PlacementGroup swapped_disks;
  for (DiskId disk = 0; disk < disks_.size(); ++disk) {
    if (disk != GetParam()) swapped_disks.slots.emplace_back().disk = disk;
  }
  nodes_.back().get_process().crash();
  swap_disks(swapped_disks);
  swap_disks(swapped_disks);
  expect_no_loss();
}

INSTANTIATE_TEST_SUITE_P(Disks, SwapWithOneSurvivorTest, testing::Range<size_t>(0, 6));

// The leader and the last node die after the repair of a total loss, and no node mounts.
class CrashAfterRepairTest : public SwapWithFilesTest {
 protected:
  void SetUp() override {
    start_cluster(1, 6);
    const PlacementGroup group = get_region_table_group();
    stop_node();
    swap_disks(group);
    run_repair();
    start_node();
    write_closed_files();
    nodes_.back().get_process().crash();
    restart_cluster({});
    simulator_.run_for(30s);
  }

  size_t count_node_members() {
    rpc::RpcClient rpc(simulator_.get_environment(), kNoIncarnation);
    const auto view = simulator_.run(cluster::fetch_cluster_view(simulator_.get_environment(), rpc));
    return std::ranges::count_if(view.value().members, [](const auto& entry) {
      return entry.second.role == cluster::MemberRole::kNode;
    });
  }
};

TEST_F(CrashAfterRepairTest, RecoveryAndRebuildsStartWithoutAMount) {
  EXPECT_EQ(count_node_members(), 0);
  for (const DiskId disk : {1, 3, 5}) {
    servers_[disk]->crash();
    simulator_.run_for(1s);
    disks_[disk]->restore_snapshot({});
    servers_[disk]->restart();
    simulator_.run_for(1min);
  }
  EXPECT_EQ(count_lost_files_after_repair(), 0);
}

TEST_F(SwapWithFilesTest, CheckNamesTheWaitingDisksAndChangesNothing) {
  start_cluster(1, 6);
  write_closed_files();
  const PlacementGroup group = get_region_table_group();
  nodes_.back().get_process().crash();
  swap_disks(group);
  const auto server = create_server(simulator_.get_driver());
  const auto report = simulator_.run(fsck::check_file_system(simulator_.get_environment(), *server));
  EXPECT_ERROR(EUCLEAN, report);
  for (const ReplicaSlot& slot : group.slots)
    EXPECT_THAT(report.status().ToString(), testing::HasSubstr(servers_[slot.disk]->get_host() + " (blank)"));
  swap_disks(group);
  expect_no_loss();
}

TEST_F(SwapWithFilesTest, FilesSurviveACompactionDuringTheSwap) {
  simulator_.get_config().max_data_shards = 2;
  start_cluster(1, 12);
  write_closed_files();
  const PlacementGroup group = get_region_table_group();
  stop_node();
  // The recovered regions become candidates for a wider stripe.
  simulator_.get_config().max_data_shards = 4;
  swap_disks(group);
  attempt_mount();
  simulator_.run_for(2min);
  swap_disks(group);
  expect_no_loss();
}

TEST_F(SwapWithFilesTest, FilesSurviveAStartWithAnOutdatedRegionTable) {
  start_cluster(1, 6);
  const PlacementGroup group = get_region_table_group();
  stop_node();
  for (const ReplicaSlot& slot : group.slots) snapshots_[slot.disk] = disks_[slot.disk]->take_snapshot();
  start_node();
  write_closed_files();
  stop_node();
  swap_disks(group);
  swap_disks(group);
  EXPECT_EQ(count_lost_files_after_repair(), 0);
}

TEST_F(SwapWithFilesTest, ShardsSurviveAStartWithARegionTableThatLacksOnlyMoves) {
  simulator_.get_config().max_data_shards = 2;
  start_cluster(1, 3);
  for (int count = 0; count < 5; ++count) add_disk(/*is_data_only=*/true);
  simulator_.run_for(10s);
  write_closed_files();
  const PlacementGroup group = get_region_table_group();
  stop_node();
  for (const ReplicaSlot& slot : group.slots) snapshots_[slot.disk] = disks_[slot.disk]->take_snapshot();
  for (const DiskId disk : {3, 4, 5}) ASSERT_OK(remove_disk(disk));
  swap_disks(group);
  swap_disks(group);
  EXPECT_EQ(count_lost_files_after_repair(), 0);
}

TEST_F(SwapWithFilesTest, RecordsAreRecoveredWhenTheDisksOfTheirShardsReturn) {
  start_cluster(1, 3);
  for (int count = 0; count < 3; ++count) add_disk(/*is_data_only=*/true);
  simulator_.run_for(10s);
  write_closed_files();
  stop_node();
  run_checker(simulator_, /*repairs=*/false);
  start_node();
  for (const DiskId disk : {4, 5}) servers_[disk]->crash();
  simulator_.run_for(20s);
  for (SimulatedProcess* process : cluster_->managers) process->crash();
  nodes_.back().exchange_root_block(kRegionTableObject, "malformed");
  for (SimulatedProcess* process : cluster_->managers) process->restart();
  simulator_.run_for(1min);
  for (const DiskId disk : {4, 5}) servers_[disk]->restart();
  simulator_.run_for(30s);
  stop_node();
  EXPECT_EQ(count_lost_files_after_repair(), 0);
}

class DiskAdmissionTest : public SwapWithFilesTest {
 protected:
  void replace_with_blank_disk(DiskId disk) {
    if (!servers_[disk]->is_crashed()) servers_[disk]->crash();
    disks_[disk]->restore_snapshot({});
    servers_[disk]->restart();
  }

  bool is_blank(DiskId disk) const { return disks_[disk]->take_snapshot().empty(); }

  // Blanks the disks of a replica set beside a paused node, and returns once the repair has joined.
  void interrupt_repair_beside_paused_node(const PlacementGroup& group) {
    nodes_.back().get_process().pause();
    for (SimulatedProcess* process : cluster_->managers) process->crash();
    for (const size_t slot : {0, 1}) replace_with_blank_disk(group.slots[slot].disk);
    simulator_.run_for(10s);
    SimulatedProcess& process = simulator_.add_process("repair");
    process.start([&process](Environment environment) -> Task<> {
      const auto server = create_server(process);
      std::ignore = co_await fsck::repair_file_system(environment, *server, [](const std::string&) {});
    });
    for (SimulatedProcess* manager : cluster_->managers) manager->restart();
    ASSERT_TRUE(
        simulator_.run_until([&] { return simulator_.get_counter_total("probe_metadata_loss") > 0; }, 1min));
    process.crash();
  }
};

TEST_F(DiskAdmissionTest, BlankDiskWaitsUntilTheOtherFailedGroupReturns) {
  start_cluster(1, 6);
  write_closed_files();
  servers_[0]->crash();
  replace_with_blank_disk(3);
  simulator_.run_for(30s);
  EXPECT_TRUE(is_blank(3));
  servers_[0]->restart();
  simulator_.run_for(30s);
  EXPECT_FALSE(is_blank(3));
  nodes_.back().shut_down();
  expect_no_loss();
}

TEST_F(DiskAdmissionTest, DisksThatWereRebuiltElsewhereAreAdmittedTogether) {
  start_cluster(1, 8);
  write_closed_files();
  nodes_.back().shut_down();
  for (const DiskId disk : {0, 4}) {
    servers_[disk]->crash();
    simulator_.run_for(3min);
  }
  for (const DiskId disk : {0, 4}) replace_with_blank_disk(disk);
  simulator_.run_for(30s);
  EXPECT_FALSE(is_blank(0) || is_blank(4));
  expect_no_loss();
}

// The parameter is true if the original disks return together, which needs the repair.
TEST_F(DiskAdmissionTest, UnfinishedRebuildDelaysTheNextAdmission) {
  {
    const DisabledGuard rebuild("background_repair");
    start_cluster(1, 6);
    write_closed_files();
  }
  nodes_.back().shut_down();
  replace_with_blank_disk(0);
  simulator_.run_for(30s);
  ASSERT_FALSE(is_blank(0));
  servers_[1]->crash();
  snapshots_[1] = disks_[1]->take_snapshot();
  replace_with_blank_disk(1);
  simulator_.run_for(1min);
  EXPECT_TRUE(is_blank(1));
  servers_[1]->crash();
  disks_[1]->restore_snapshot(snapshots_[1]);
  servers_[1]->restart();
  EXPECT_EQ(count_lost_files(), 0);
}

TEST_F(DiskAdmissionTest, EachFinishedRebuildAdmitsTheNextDisk) {
  start_cluster(1, 6);
  write_closed_files();
  for (const DiskId disk : {0, 1, 2, 3}) {
    replace_with_blank_disk(disk);
    ASSERT_TRUE(simulator_.run_until([&] { return !is_blank(disk); }, 1min));
    simulator_.run_for(2s);
  }
  EXPECT_EQ(count_lost_files(), 0);
}

class UnfinishedRebuildTest : public DiskAdmissionTest, public testing::WithParamInterface<bool> {};

// A new leader does not know of the earlier admissions, so it admits the next blank disk.
TEST_P(UnfinishedRebuildTest, OriginalDisksRestoreTheRowsThatSuccessiveReplacementsHaveLost) {
  constexpr std::array<DiskId, 4> kReplacedDisks{0, 1, 2, 3};
  {
    const DisabledGuard rebuild("background_repair");
    start_cluster(1, 6);
    write_closed_files();
    nodes_.back().shut_down();
    for (const DiskId disk : kReplacedDisks) {
      servers_[disk]->crash();
      snapshots_[disk] = disks_[disk]->take_snapshot();
      replace_with_blank_disk(disk);
      simulator_.run_for(30s);
      ASSERT_FALSE(is_blank(disk));
      restart_cluster({});
      simulator_.run_for(10s);
    }
  }
  restart_cluster({});
  simulator_.run_for(2min);
  ASSERT_GT(count_lost_files(), 0);
  nodes_.back().shut_down();

  for (const DiskId disk : kReplacedDisks) {
    servers_[disk]->crash();
    disks_[disk]->restore_snapshot(snapshots_[disk]);
    servers_[disk]->restart();
    if (!GetParam()) simulator_.run_for(30s);
  }
  simulator_.run_for(30s);
  EXPECT_EQ(GetParam() ? count_lost_files_after_repair() : count_lost_files(), 0);
}

INSTANTIATE_TEST_SUITE_P(Returns, UnfinishedRebuildTest, testing::Bool());

TEST_F(DiskAdmissionTest, ReplacementWithoutFaultToleranceNeedsTheRepair) {
  start_cluster(0, 2);
  nodes_.back().shut_down();
  replace_with_blank_disk(0);
  simulator_.run_for(1min);
  EXPECT_TRUE(is_blank(0));
  run_repair();
  start_node();
  write_closed_files();
  EXPECT_EQ(count_lost_files(), 0);
}

TEST_F(DiskAdmissionTest, RepairNeedsEveryDiskOrItsName) {
  start_cluster(1, 6);
  nodes_.back().shut_down();
  servers_[0]->crash();
  replace_with_blank_disk(3);
  EXPECT_ERROR(EHOSTDOWN, try_repair());
  EXPECT_ERROR(EINVAL, try_repair({"unknown"}));
  EXPECT_TRUE(is_blank(3));
  EXPECT_OK(try_repair({servers_[0]->get_host()}));
  EXPECT_FALSE(is_blank(3));
  expect_files();
}

TEST_F(DiskAdmissionTest, RepairAdmitsNothingIfASetNeedsTheAbsentDisk) {
  start_cluster(1, 3);
  nodes_.back().shut_down();
  servers_[0]->crash();
  replace_with_blank_disk(1);
  const auto report = try_repair({servers_[0]->get_host()});
  EXPECT_ERROR(EHOSTDOWN, report);
  EXPECT_THAT(report.status().ToString(), testing::HasSubstr("on a zeroed disk"));
  EXPECT_TRUE(is_blank(1));
}

TEST_F(DiskAdmissionTest, RepairExpelsTheMountedNodes) {
  start_cluster(1, 6);
  simulator_.run_for(1s);
  const Incarnation incarnation = nodes_.back().get_incarnation();
  // The leader keeps its role, because these disks have no replica of the record.
  const DiskId first_disk = get_record_group().slots.front().disk + 3;
  for (const DiskId disk : {first_disk % 6, (first_disk + 1) % 6}) replace_with_blank_disk(disk);
  run_repair();
  simulator_.run_for(30s);
  EXPECT_GT(nodes_.back().get_node().get_incarnation(), incarnation);
  expect_files();
}

TEST_F(DiskAdmissionTest, SuspendedRepairExpelsNoNodeOfTheRepairedCluster) {
  start_cluster(1, 6);
  nodes_.back().shut_down();
  for (const DiskId disk : {0, 1}) replace_with_blank_disk(disk);
  SimulatedProcess& process = simulator_.add_process("repair");
  process.start([&process](Environment environment) -> Task<> {
    const auto server = create_server(process);
    std::ignore = co_await fsck::repair_file_system(environment, *server, [](const std::string&) {});
  });
  ASSERT_TRUE(simulator_.run_until([&] { return !is_blank(0) && !is_blank(1); }, 1min));
  process.pause();
  simulator_.run_for(10s);
  run_repair();
  start_node();
  const Incarnation incarnation = nodes_.back().get_incarnation();
  process.resume();
  simulator_.run_for(1min);
  EXPECT_EQ(nodes_.back().get_node().get_incarnation(), incarnation);
  process.crash();
}

TEST_F(DiskAdmissionTest, LeaderExpelsANodeThatWasPausedDuringTheMergeOfItsRecord) {
  start_cluster(1, 3);
  const Incarnation incarnation = nodes_.back().get_incarnation();
  interrupt_repair_beside_paused_node(PlacementGroup(get_record_group()));
  nodes_.back().get_process().resume();
  simulator_.run_for(1min);
  EXPECT_GT(nodes_.back().get_node().get_incarnation(), incarnation);
  write_closed_files();
  nodes_.back().get_process().crash();
  EXPECT_EQ(count_lost_files(), 0);
}

// One disk is wiped while its intact neighbor is down for so long that the replicas of that one move.
class EvacuationTest : public PlacementGroupTest {
 protected:
  void SetUp() override {
    start_cluster(1, 7);
    nodes_.back().shut_down();
    start_node();
    // The group of the cluster record has neither disk.
    const DiskId wiped_disk = (get_record_group().slots.front().disk + 3) % 7;
    source_ = (wiped_disk + 1) % 7;
    nodes_.back().shut_down();
    for (const DiskId disk : {wiped_disk, source_}) servers_[disk]->crash();
    disks_[wiped_disk]->wipe();
    servers_[wiped_disk]->restart();
    simulator_.run_for(3min);
    ASSERT_GT(simulator_.get_counter_total("replica_move_count"), 0);
  }

  DiskId source_ = 0;
};

TEST_F(EvacuationTest, WaitsForASourceThatMayHaveTheOnlyCopy) {
  servers_[source_]->restart();
  simulator_.run_for(30s);
  expect_files();
  EXPECT_EQ(simulator_.get_counter_total("probe_metadata_loss"), 0);
}

TEST_F(EvacuationTest, RepairWithAZeroedSourceEndsTheWaitWithAReport) {
  disks_[source_]->wipe();
  servers_[source_]->restart();
  simulator_.run_for(30s);
  run_repair();
  expect_files();
  EXPECT_GT(simulator_.get_counter_total("probe_metadata_loss"), 0);
}

// Disk 0 is rolled back, and serves with the outdated disk 1. Only the stopped disk 2 has the proof.
// The rollback undoes no stamp, so that proof is in the boot history.
class MovedRollbackTest : public PlacementGroupTest {
 protected:
  void SetUp() override {
    start_cluster(1, 3);
    simulator_.run_for(1s);
    const uint64_t stamp_count = simulator_.get_counter_total("disk_stamp_count");
    servers_[1]->crash();
    const SimulatedDisk::Snapshot snapshot = disks_[0]->take_snapshot();
    for (int count = 0; count < 5; ++count) {
      add_file();
      simulator_.run_for(200ms);
    }
    nodes_.back().shut_down();
    ASSERT_EQ(simulator_.get_counter_total("disk_stamp_count"), stamp_count);
    for (const DiskId disk : {0, 2}) servers_[disk]->crash(CrashKind::kPowerLoss);
    disks_[0]->restore_snapshot(snapshot);
    restart_cluster({0, 1});
    start_node();
    add_disk();
    const auto has_moved = [&] {
      return get_table().count_replicas(2) == 0 && get_table().count_replicas(3) > 0 && !is_moving();
    };
    ASSERT_TRUE(simulator_.run_until(has_moved, 5min));
    ASSERT_FALSE(wait_for_loss_report());
  }

  bool wait_for_loss_report() {
    return simulator_.run_until([&] { return simulator_.get_counter_total("probe_metadata_loss") > 0; }, 20s);
  }
};

TEST_F(MovedRollbackTest, DroppedReplicaDeliversItsProofAfterARestart) {
  simulator_.get_network().partition(servers_[0]->get_host(), servers_[2]->get_host());
  servers_[2]->restart();
  ASSERT_FALSE(wait_for_loss_report());
  servers_[2]->crash();
  simulator_.get_network().heal_all();
  servers_[2]->restart();
  EXPECT_TRUE(wait_for_loss_report());
}

TEST_F(MovedRollbackTest, ReplicaThatMovesBackKeepsItsProof) {
  simulator_.get_network().partition(servers_[0]->get_host(), servers_[2]->get_host());
  servers_[2]->restart();
  ASSERT_OK(remove_disk(3));
  simulator_.get_network().heal_all();
  EXPECT_TRUE(wait_for_loss_report());
}

TEST_F(MovedRollbackTest, RollbackOfARemovedDiskIsReported) {
  add_disk();
  ASSERT_OK(remove_disk(0));
  servers_[2]->restart();
  EXPECT_TRUE(wait_for_loss_report());
}

TEST_F(MovedRollbackTest, RollbackIsReportedAfterTwoMoves) {
  add_disk();
  ASSERT_OK(remove_disk(0));
  add_disk();
  ASSERT_OK(remove_disk(4));
  servers_[2]->restart();
  EXPECT_TRUE(wait_for_loss_report());
}

// An open bug: no other disk has the boot history of disk 0.
TEST_F(MovedRollbackTest, RollbackOfADiskThatFailsBeforeItsMoveIsReported) {
  servers_[0]->crash();
  add_disk();
  ASSERT_TRUE(simulator_.run_until([&] { return get_table().count_replicas(0) == 0 && !is_moving(); }, 5min));
  servers_[2]->restart();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(wait_for_loss_report()), "wait_for_loss_report");
}

// Disks 0 and 1 end their catch-ups by the timeout, and disk 2 has older records of them.
TEST_F(PlacementGroupTest, MovesAfterAStartWithoutOneDiskReportNoLoss) {
  start_cluster(1, 3);
  nodes_.back().shut_down();
  servers_[2]->crash(CrashKind::kPowerLoss);
  restart_cluster({0, 1});
  expect_files();
  for (const DiskId disk : {0, 1}) {
    add_disk();
    if (disk == 0) add_disk();
    ASSERT_OK(remove_disk(disk));
  }
  servers_[2]->restart();
  simulator_.run_for(30s);
  expect_files();
  EXPECT_EQ(simulator_.get_counter_total("probe_metadata_loss"), 0);
}

TEST_F(PlacementGroupTest, DiskWhoseReplicasHaveNoTargetCannotBecomeDataOnly) {
  start_cluster(1, 3);
  add_disk();
  ASSERT_OK(remove_disk(0));
  DiskEntry entry = get_table().entries[3];
  entry.is_data_only = true;
  entry.is_added = false;
  EXPECT_ERROR(ENOSPC, simulator_.run(operations_.add_disk(entry, false)));
}

class RecordLossTest : public PlacementGroupTest {
 protected:
  void remove_and_stop_disk(DiskId disk) {
    ASSERT_OK(remove_disk(disk));
    servers_[disk]->crash();
  }

  // Overwrites the record on all its replicas, and stops every process. Returns the last disk table.
  DiskTable corrupt_record() {
    const DiskTable table = get_table();
    for (SimulatedProcess* manager : cluster_->managers) manager->crash();
    nodes_.back().exchange_block(cluster::kClusterRecordKey, "\xff");
    nodes_.back().get_process().crash();
    simulator_.run_for(1s);
    for (SimulatedProcess* server : servers_) {
      if (!server->is_crashed()) server->crash();
    }
    return table;
  }

  void start_processes(const DiskTable& table) {
    for (DiskId disk = 0; disk < servers_.size(); ++disk) {
      if (table.entries[disk].has_address()) servers_[disk]->restart();
    }
    for (SimulatedProcess* manager : cluster_->managers) manager->restart();
  }

  // A wiped block server finds the table only through its configuration.
  void configure_added_disks(const DiskTable& table) {
    for (const DiskEntry& entry : table.entries) {
      if (entry.is_initial()) continue;
      simulator_.get_config().block_servers.push_back({entry.name, entry.address, entry.failure_group,
                                                       entry.name, entry.size, entry.is_data_only,
                                                       entry.is_added});
    }
  }

  void expect_repair_succeeds() {
    nodes_.back().shut_down();
    run_repair();
    start_node();
  }

  // Wipes `disks` and the record. Each file with a replica on another disk must be intact after a repair.
  void check_wipe(const std::set<DiskId>& disks) {
    // Writes the root block of each file.
    nodes_.back().shut_down();
    start_node();
    simulator_.run_for(30s);
    const DiskTable table = corrupt_record();
    for (const DiskId disk : disks) disks_[disk]->wipe();
    configure_added_disks(table);
    // The wiped servers and the managers first run without any stored table.
    for (const DiskId disk : disks) servers_[disk]->restart();
    restart_cluster({});
    simulator_.run_for(1min);
    ASSERT_EQ(simulator_.get_counter_total("probe_cluster_record_restored"), 0);
    for (DiskId disk = 0; disk < servers_.size(); ++disk) {
      if (table.entries[disk].has_address() && !disks.contains(disk)) servers_[disk]->restart();
    }
    run_repair();
    ASSERT_GT(simulator_.get_counter_total("probe_cluster_record_restored"), 0);
    start_node();
    EXPECT_EQ(get_table().entries, table.entries);
    std::erase_if(inodes_, [&](InodeId inode) {
      const auto replica_set = block::get_replica_set(block::KeySpace::kObject, inode, table.groups.size());
      return std::ranges::all_of(table.groups[replica_set].slots,
                                 [&](const ReplicaSlot& slot) { return disks.contains(slot.disk); });
    });
    ASSERT_GE(inodes_.size(), kFileCount);
    expect_files();
  }

  void expect_restoration(const DiskTable& table) {
    ASSERT_TRUE(simulator_.run_until(
        [&] { return simulator_.get_counter_total("probe_cluster_record_restored") > 0; }, 5min));
    start_node();
    EXPECT_EQ(get_table().entries, table.entries);
    EXPECT_EQ(get_table().groups, table.groups);
    expect_files();
    expect_repair_succeeds();
    expect_files();
  }
};

TEST_F(RecordLossTest, MovedGroupsAreRestoredAfterTheRemovalOfAnInitialDisk) {
  start_cluster(1, 3);
  for (int count = 0; count < 5; ++count) add_disk();
  remove_and_stop_disk(0);
  wait_for_moves();
  const DiskTable table = corrupt_record();
  start_processes(table);
  expect_restoration(table);
}

TEST_F(RecordLossTest, RemovedDisksDoNotCountAsUnreachable) {
  start_cluster(1, 3);
  for (int count = 0; count < 4; ++count) add_disk();
  remove_and_stop_disk(0);
  remove_and_stop_disk(1);
  wait_for_moves();
  const DiskTable table = corrupt_record();
  start_processes(table);
  expect_restoration(table);
}

TEST_F(RecordLossTest, DataOnlyDisksKeepTheirIds) {
  start_cluster(1, 3);
  add_disk(true);
  add_disk(true);
  remove_and_stop_disk(3);
  wait_for_moves();
  const DiskTable table = corrupt_record();
  start_processes(table);
  expect_restoration(table);
}

TEST_F(RecordLossTest, RestorationWaitsForAMajorityOfEachGroup) {
  start_cluster(1, 3);
  for (int count = 0; count < 5; ++count) add_disk();
  wait_for_moves();
  // Two added disks of one group, of which at most one has a replica of the record.
  std::vector<DiskId> stopped_disks;
  for (const PlacementGroup& group : get_table().groups) {
    std::vector<DiskId> disks;
    for (const ReplicaSlot& slot : group.slots) {
      if (slot.disk >= 3 && disks.size() < 2) disks.push_back(slot.disk);
    }
    if (disks.size() == 2 &&
        !(get_record_group().has_disk(disks[0]) && get_record_group().has_disk(disks[1])))
      stopped_disks = disks;
  }
  ASSERT_EQ(stopped_disks.size(), 2);
  const DiskTable table = corrupt_record();
  start_processes(table);
  for (const DiskId disk : stopped_disks) servers_[disk]->crash();
  simulator_.run_for(2min);
  ASSERT_EQ(simulator_.get_counter_total("probe_cluster_record_restored"), 0);
  for (const DiskId disk : stopped_disks) servers_[disk]->restart();
  expect_restoration(table);
}

TEST_F(RecordLossTest, GroupsAreRestoredAfterAWipeOfEveryReplicaOfTheRecord) {
  start_cluster(1, 3);
  for (int count = 0; count < 5; ++count) add_disk();
  remove_and_stop_disk(0);
  wait_for_moves();
  std::set<DiskId> disks;
  for (const ReplicaSlot& slot : get_record_group().slots) disks.insert(slot.disk);
  check_wipe(disks);
}

TEST_F(RecordLossTest, GroupsAreRestoredAfterAWipeOfEveryInitialDisk) {
  start_cluster(1, 3);
  for (int count = 0; count < 5; ++count) add_disk();
  wait_for_moves();
  check_wipe({0, 1, 2});
}

TEST_F(RecordLossTest, DiskIdsAreNotTakenFromTheConfiguration) {
  start_cluster(1, 3);
  const DiskTable table = corrupt_record();
  start_processes(table);
  std::vector<BlockServerConfig>& servers = simulator_.get_config().block_servers;
  servers.push_back({"unknown", {"unknown", 7000}, "unknown", "unknown", kDiskSize, true});
  restart_cluster({});
  simulator_.run_for(2min);
  ASSERT_EQ(simulator_.get_counter_total("probe_cluster_record_restored"), 0);
  servers.pop_back();
  restart_cluster({});
  expect_restoration(table);
}

TEST_F(RecordLossTest, BlockServerReportsItsLostDiskTableUntilItHasFetchedIt) {
  start_cluster(1, 3);
  for (int count = 0; count < 3; ++count) add_disk();
  wait_for_moves();
  const DiskTable table = corrupt_record();
  for (const auto& [sector, bytes] : disks_[2]->take_snapshot()) {
    if (bytes.get_view().find("block-server-") != std::string_view::npos)
      disks_[2]->write_now(sector * kSectorSize, std::string(kSectorSize, 'x'));
  }
  rpc::RpcClient rpc(simulator_.get_environment(), kNoIncarnation);
  const Environment environment = simulator_.get_environment();
  const auto fetch_table = [&] {
    simulator_.run_for(30s);
    return simulator_.run(block::fetch_disk_table_from(environment, rpc, table.entries[2].address));
  };
  // The block servers start only after a manager's verdict, but reach no peer and so elect no leader.
  SimulatedNetwork& network = simulator_.get_network();
  for (size_t first = 0; first < servers_.size(); ++first) {
    for (size_t second = 0; second < first; ++second)
      network.partition(servers_[first]->get_host(), servers_[second]->get_host());
  }
  start_processes(table);
  EXPECT_ERROR(ENODATA, fetch_table());
  for (SimulatedProcess* manager : cluster_->managers) manager->crash();
  network.heal(servers_[1]->get_host(), servers_[2]->get_host());
  EXPECT_OK(fetch_table());
}

}  // namespace
}  // namespace gyrefs::fs
