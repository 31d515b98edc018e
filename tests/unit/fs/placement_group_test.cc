// Moves and splits of placement groups, in a whole cluster whose managers keep the initial configuration.
#include "block/placement.h"
#include "cluster/vote_client.h"
#include "file_system_fixture.h"
#include "manager/disk_operations.h"
#include "runtime/combinators.h"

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

  void add_disk() {
    const std::string name = fmt::format("block-server-{}", servers_.size());
    Config config = simulator_.get_config();
    config.block_servers.push_back({name, {name, 7000}, name, name, kDiskSize, false, true});
    ASSERT_OK(simulator_.run(operations_.add_disk(make_disk_entry(config.block_servers.back()), false)));
    SimulatedProcess* process = servers_.emplace_back(&simulator_.add_process(name));
    process->start([process, config, disk = &simulator_.add_disk(kDiskSize)](Environment) {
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

  Simulator simulator_{1};
  std::optional<SimulatedCluster> cluster_;
  manager::DiskOperations operations_{simulator_.get_environment(), [](const manager::DiskProgress&) {}};
  // By DiskId.
  std::vector<SimulatedProcess*> servers_;
  std::deque<TestNode> nodes_;
  std::vector<InodeId> inodes_;
};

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

}  // namespace
}  // namespace gyrefs::fs
