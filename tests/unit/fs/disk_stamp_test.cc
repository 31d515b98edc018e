// Starts of a whole cluster on outdated, foreign and intact disks.
#include <gtest/gtest-spi.h>

#include "block/disk_layout.h"
#include "block/disk_table_codec.h"
#include "block/server/block_server.h"
#include "cluster/cluster_admin.h"
#include "cluster/disk_confirmation.h"
#include "file_system_fixture.h"
#include "manager/disk_operations.h"

namespace gyrefs::fs {
namespace {

using DiskIds = std::vector<DiskId>;

class DiskStampTest : public testing::Test {
 protected:
  static constexpr uint64_t kDiskSize = 64 * kMiB;

  ~DiskStampTest() override { stop_cluster(); }

  // Creates one file with the contents "old".
  void create_cluster(size_t disk_count, uint32_t fault_tolerance = 1, size_t data_only_count = 0) {
    simulator_.get_config().fault_tolerance = fault_tolerance;
    cluster_.emplace(simulator_, disk_count, kDiskSize, /*manager_count=*/2, disk_count, data_only_count);
    inode_ = start_node().create_file("file");
    write_file("old");
  }

  TestNode& start_node() {
    return nodes_.emplace_back(simulator_.add_process(fmt::format("node-{}", nodes_.size())));
  }

  void write_file(const std::string& contents) {
    start_node().write(inode_, 0, contents);
    nodes_.back().shut_down();
  }

  std::string read_file() { return start_node().read_file(inode_); }

  void stop_cluster() {
    for (const auto& process : simulator_.get_processes()) {
      if (!process->is_crashed() && process.get() != &simulator_.get_driver())
        process->crash(CrashKind::kPowerLoss);
    }
  }

  void start_disks(const DiskIds& disks) {
    for (const DiskId disk : disks) cluster_->block_servers[disk]->restart();
  }

  void stop_disks(const DiskIds& disks) {
    for (const DiskId disk : disks) cluster_->block_servers[disk]->crash(CrashKind::kPowerLoss);
  }

  void start_cluster(const DiskIds& disks) {
    start_disks(disks);
    for (SimulatedProcess* process : cluster_->managers) process->restart();
  }

  void take_images(const DiskIds& disks) {
    for (const DiskId disk : disks) images_[disk] = cluster_->disks[disk]->take_snapshot();
  }

  // A second call puts the original disks back.
  void swap_images() {
    for (auto& [disk, image] : images_)
      cluster_->disks[disk]->restore_snapshot(std::exchange(image, cluster_->disks[disk]->take_snapshot()));
  }

  // Stops the cluster after it has written "new", with `disks` on their images from before its last start.
  void roll_back(const DiskIds& disks) {
    stop_cluster();
    take_images(disks);
    start_disks(list_all_disks());
    start_cluster({});
    write_file("new");
    simulator_.run_for(500ms);
    stop_cluster();
    swap_images();
  }

  DiskIds list_all_disks() const {
    DiskIds disks;
    while (disks.size() < cluster_->disks.size()) disks.push_back(disks.size());
    return disks;
  }

  // Omits the anchors, which each recovery of the log rewrites.
  std::string read_disk_log(DiskId disk) const {
    const block::DiskLayout layout(kDiskSize);
    return std::string(
        cluster_->disks[disk]
            ->read_now(block::DiskLayout::kLogOffset, layout.data_offset - block::DiskLayout::kLogOffset)
            .get_view());
  }

  // Waits for 30 s first.
  bool has_leader() {
    simulator_.run_for(30s);
    rpc::RpcClient rpc(simulator_.get_environment(), kNoIncarnation);
    return simulator_.run(cluster::fetch_cluster_view(simulator_.get_environment(), rpc, 5s)).ok();
  }

  void expect_original_disks_to_serve() {
    stop_cluster();
    swap_images();
    start_cluster(list_all_disks());
    EXPECT_EQ(read_file(), "new");
    EXPECT_TRUE(nodes_.back().get_instance().get_context().membership.get_view().damage.is_empty());
    EXPECT_EQ(get_counter("probe_metadata_loss"), 0);
  }

  // The nodes and managers keep running.
  void swap_images_under_members(Duration outage) {
    for (SimulatedProcess* process : cluster_->block_servers) {
      if (!process->is_crashed()) process->crash(CrashKind::kPowerLoss);
    }
    simulator_.run_for(outage);
    swap_images();
    start_disks(list_all_disks());
  }

  static cluster::ClusterView get_view(const TestNode& node) {
    return node.get_instance().get_context().membership.get_view();
  }

  // Disk 1 was down when the cluster stopped, and disk 2 is missing. The file contains "new".
  void start_with_disk_that_was_down() {
    create_cluster(3);
    restart_with_disk_that_was_down();
  }

  void restart_with_disk_that_was_down() {
    stop_disks({1});
    simulator_.run_for(10s);
    write_file("new");
    stop_cluster();
    start_cluster({0, 1});
  }

  // The same, but disk 0 is restored, so only disk 2 has "new".
  void start_restored_disk_with_one_that_was_down() {
    create_cluster(3);
    stop_disks({1});
    simulator_.run_for(10s);
    take_images({0});
    simulator_.run_for(20s);
    write_file("new");
    stop_cluster();
    swap_images();
    start_cluster({0, 1});
  }

  Result<std::vector<std::string>> confirm_disks() {
    return simulator_.run(cluster::confirm_waiting_disks(simulator_.get_environment()), 1min);
  }

  uint64_t get_counter(const std::string& name) { return simulator_.get_counter_total(name); }

  Simulator simulator_{1};
  std::optional<SimulatedCluster> cluster_;
  std::deque<TestNode> nodes_;
  InodeId inode_ = 0;
  std::map<DiskId, SimulatedDisk::Snapshot> images_;
};

TEST_F(DiskStampTest, OneOutdatedDiskIsAdmittedAndCatchesUp) {
  create_cluster(3);
  roll_back({0});
  start_cluster({0, 1, 2});
  ASSERT_TRUE(has_leader());
  EXPECT_EQ(get_counter("probe_disk_admitted"), 1);
  stop_disks({1});
  EXPECT_EQ(read_file(), "new");
}

TEST_F(DiskStampTest, OneCurrentDiskPreventsAStartOnOutdatedImages) {
  create_cluster(6);
  roll_back({0, 1, 2, 3, 4});
  start_cluster(list_all_disks());
  EXPECT_FALSE(has_leader());
  EXPECT_EQ(get_counter("probe_disk_outdated"), 5);
  stop_disks({5});
  EXPECT_FALSE(has_leader());
  expect_original_disks_to_serve();
}

TEST_F(DiskStampTest, VerdictOutlastsARestartWithoutTheCurrentDisk) {
  create_cluster(6);
  roll_back({0, 1, 2, 3, 4});
  start_cluster(list_all_disks());
  ASSERT_FALSE(has_leader());
  stop_cluster();
  start_cluster({0, 1, 2, 3, 4});
  EXPECT_FALSE(has_leader());
  EXPECT_ERROR(ETIMEDOUT, confirm_disks());
  expect_original_disks_to_serve();
}

TEST_F(DiskStampTest, RestoreOfTheLastDiskEndsTheStoredVerdicts) {
  create_cluster(3);
  roll_back({0, 1, 2});
  const SimulatedDisk::Snapshot last_image = cluster_->disks[2]->take_snapshot();
  cluster_->disks[2]->restore_snapshot(images_.at(2));
  start_cluster(list_all_disks());
  ASSERT_FALSE(has_leader());
  stop_cluster();
  cluster_->disks[2]->restore_snapshot(last_image);
  start_cluster(list_all_disks());
  EXPECT_EQ(read_file(), "old");
  stop_cluster();
  start_cluster({0, 1});
  EXPECT_EQ(read_file(), "old");
  EXPECT_EQ(get_counter("probe_metadata_loss"), 0);
}

TEST_F(DiskStampTest, ConfirmationEndsTheStoredVerdictsIfOnlyARemovedDiskIsSilent) {
  create_cluster(4, /*fault_tolerance=*/1, /*data_only_count=*/1);
  manager::DiskOperations operations(simulator_.get_environment(), [](const manager::DiskProgress&) {});
  ASSERT_OK(simulator_.run(operations.remove_disk(simulator_.get_config().block_servers[3].name), 10min));
  simulator_.run_for(10s);
  roll_back({0, 1, 2});
  const SimulatedDisk::Snapshot last_image = cluster_->disks[2]->take_snapshot();
  cluster_->disks[2]->restore_snapshot(images_.at(2));
  start_cluster({0, 1, 2});
  ASSERT_FALSE(has_leader());
  stop_cluster();
  cluster_->disks[2]->restore_snapshot(last_image);
  start_cluster({0, 1});
  ASSERT_FALSE(has_leader());
  EXPECT_ERROR(ETIMEDOUT, confirm_disks());
  stop_cluster();
  start_cluster({0, 1, 2});
  ASSERT_FALSE(has_leader());
  ASSERT_OK(confirm_disks());
  EXPECT_EQ(read_file(), "old");
  EXPECT_EQ(get_counter("probe_metadata_loss"), 0);
}

TEST_F(DiskStampTest, ConfirmationIgnoresAnAddedDiskThatHasNeverStarted) {
  create_cluster(3);
  manager::DiskOperations operations(simulator_.get_environment(), [](const manager::DiskProgress&) {});
  DiskEntry added = make_disk_entry(simulator_.get_config().block_servers[0]);
  added.name = added.failure_group = added.address.host = "added";
  added.is_added = true;
  ASSERT_OK(simulator_.run(operations.add_disk(added, /*waits=*/false), 1min));
  restart_with_disk_that_was_down();
  ASSERT_FALSE(has_leader());
  ASSERT_OK(confirm_disks());
  EXPECT_EQ(read_file(), "new");
}

TEST_F(DiskStampTest, LateCurrentDiskStopsTheLeaderOfOutdatedImages) {
  create_cluster(6);
  roll_back({0, 1, 2, 3, 4});
  start_cluster({0, 1, 2, 3, 4});
  ASSERT_TRUE(has_leader());
  // The epoch of the outdated disks passes that of the current one.
  simulator_.run_for(5min);
  const std::string log_contents = read_disk_log(5);
  start_disks({5});
  EXPECT_FALSE(has_leader());
  EXPECT_TRUE(read_disk_log(5) == log_contents);
  const auto server = create_server(simulator_.get_driver());
  EXPECT_ERROR(EUCLEAN, simulator_.run(fsck::repair_file_system(simulator_.get_environment(), *server,
                                                                [](const std::string&) {})));
  expect_original_disks_to_serve();
}

TEST_F(DiskStampTest, ClusterContinuesOnceTheDivergedDiskIsZeroed) {
  create_cluster(3);
  roll_back({0, 1});
  start_cluster({0, 1});
  ASSERT_TRUE(has_leader());
  start_disks({2});
  ASSERT_FALSE(has_leader());
  stop_disks({2});
  cluster_->disks[2]->wipe();
  start_disks({2});
  ASSERT_TRUE(has_leader());
  stop_disks({0});
  EXPECT_EQ(read_file(), "old");
}

TEST_F(DiskStampTest, PausedCurrentDiskStopsTheLeaderOfOutdatedImages) {
  create_cluster(3);
  stop_cluster();
  take_images({0, 1});
  start_cluster({0, 1, 2});
  write_file("new");
  simulator_.run_for(1s);
  cluster_->block_servers[2]->pause();
  stop_disks({0, 1});
  for (SimulatedProcess* process : cluster_->managers) process->crash();
  swap_images();
  start_cluster({0, 1});
  simulator_.run_for(5min);
  ASSERT_TRUE(has_leader());
  cluster_->block_servers[2]->resume();
  EXPECT_FALSE(has_leader());
}

TEST_F(DiskStampTest, LeaderAnswersNoRenewalWithADivergedStamp) {
  create_cluster(3);
  const cluster::ClusterView view = start_node().get_instance().get_context().membership.get_view();
  rpc::RpcClient rpc(simulator_.get_environment(), kNoIncarnation);
  const auto count_replies = [&](const StampId& stamp_id) {
    proto::RenewDiskLeaseRequest request;
    *request.mutable_disk() = block::encode_disk_entry(view.disk_table.entries[0]);
    *request.mutable_stamp_id() = block::encode_stamp_id(stamp_id);
    return std::ranges::count_if(simulator_.get_config().managers, [&](const ManagerConfig& manager) {
      return simulator_.run(rpc.call<proto::RenewDiskLeaseReply>(rpc::Peer{manager.address}, request)).ok();
    });
  };
  StampId stamp_id = view.stamp.get_id();
  EXPECT_EQ(count_replies(stamp_id), 1);
  ++stamp_id.term_id;
  EXPECT_EQ(count_replies(stamp_id), 0);
}

TEST_F(DiskStampTest, NodeThatJoinedOnImagesWritesNothingToTheCurrentDisks) {
  create_cluster(3);
  stop_cluster();
  take_images(list_all_disks());
  const auto start_with_node = [this]() -> TestNode& {
    start_cluster(list_all_disks());
    simulator_.run_for(30s);
    return start_node();
  };
  TestNode& current_node = start_with_node();
  const Incarnation incarnation = current_node.get_incarnation();
  current_node.write(inode_, 0, "new");
  stop_cluster();
  swap_images();

  TestNode& image_node = start_with_node();
  ASSERT_EQ(image_node.get_incarnation(), incarnation);
  const FileHandle handle = image_node.get_handle(inode_);
  for (int write_count = 0; write_count < 40; ++write_count) image_node.write(inode_, 0, "bad");
  // The node does not learn of its expulsion, and retries the log write of this call.
  for (SimulatedProcess* manager : cluster_->managers)
    simulator_.get_network().partition(image_node.get_host(), manager->get_host());
  stop_disks(list_all_disks());
  image_node.start([handle](FileSystem& files) { return files.write(handle, 0, Buffer::copy_from("bad")); });
  swap_images_under_members(1s);
  EXPECT_EQ(read_file(), "new");
  EXPECT_TRUE(get_view(nodes_.back()).damage.is_empty());
  EXPECT_GT(get_counter("probe_rpc_diverged_caller"), 0);
}

TEST_F(DiskStampTest, RequestThatWaitsForTheFirstLeaseIsComparedWithItsStamp) {
  create_cluster(3);
  simulator_.run_for(5s);
  block::DiskStamp history = get_view(nodes_.front()).stamp;
  stop_cluster();
  history.terms.push_back({.first_epoch = ++history.epoch, .id = 1});
  start_cluster(list_all_disks());
  rpc::RpcClient rpc(simulator_.get_environment(), /*incarnation=*/1000);
  rpc.set_history(&history);
  const rpc::Peer peer{simulator_.get_config().block_servers[0].address};
  while (get_counter("probe_rpc_diverged_caller") == 0)
    ASSERT_FALSE(simulator_.run(rpc.call<proto::ListShardsReply>(peer, proto::ListShardsRequest())).ok());
}

TEST_F(DiskStampTest, MemberThatImagesListIsExpelledAfterALaterTerm) {
  create_cluster(3);
  const Incarnation incarnation = nodes_.front().get_incarnation();
  stop_disks(list_all_disks());
  take_images(list_all_disks());
  simulator_.run_for(5s);
  start_disks(list_all_disks());
  write_file("new");
  ASSERT_NE(get_view(start_node()).find_active_member(incarnation), nullptr);
  swap_images_under_members(5s);
  // Its refused requests would expel it only after 12 s.
  simulator_.run_for(5s);
  EXPECT_NE(nodes_.front().get_node().get_incarnation(), incarnation);
  EXPECT_EQ(read_file(), "old");
}

TEST_F(DiskStampTest, DiskTableOfImagesDoesNotOutliveThem) {
  create_cluster(4);
  roll_back(list_all_disks());
  start_cluster(list_all_disks());
  TestNode& node = start_node();
  manager::DiskOperations operations(node.get_process().get_environment(),
                                     [](const manager::DiskProgress&) {});
  ASSERT_OK(
      node.get_process().run(operations.remove_disk(simulator_.get_config().block_servers[0].name), 10min));
  swap_images_under_members(5s);
  ASSERT_TRUE(has_leader());
  EXPECT_EQ(read_file(), "new");
  EXPECT_EQ(get_view(nodes_.back()).disk_table.count_active_disks(), 4);
  EXPECT_TRUE(get_view(nodes_.back()).damage.is_empty());
  EXPECT_EQ(node.get_process().get_environment().disk_directory.get_table().count_active_disks(), 4);
}

TEST_F(DiskStampTest, RepairAcceptsOutdatedImages) {
  // No replica is current, so only the stamp of the disk without metadata shows the loss.
  create_cluster(4, /*fault_tolerance=*/1, /*data_only_count=*/1);
  roll_back({0, 1, 2});
  start_cluster(list_all_disks());
  ASSERT_FALSE(has_leader());
  EXPECT_THAT(run_checker(simulator_, /*repairs=*/true).problems, testing::IsEmpty());
  EXPECT_GT(get_counter("probe_metadata_loss"), 0);
  stop_cluster();
  start_cluster(list_all_disks());
  TestNode& node = start_node();
  const InodeId inode = node.create_file("later");
  node.write(inode, 0, "later");
  EXPECT_EQ(node.read_file(inode), "later");
}

TEST_F(DiskStampTest, RecordThatLacksAnUnacknowledgedStampIsRestored) {
  create_cluster(3);
  simulator_.run_for(5s);
  // The image of disk 2 is taken one stamp later than the others, and lists no acknowledgement of that stamp.
  const uint64_t stamp_count = get_counter("disk_stamp_count");
  take_images({0, 1});
  while (get_counter("disk_stamp_count") == stamp_count) simulator_.run_for(100ms);
  simulator_.run_for(1s);
  stop_cluster();
  swap_images();
  // The replica of the record on disk 2 would otherwise correct the others.
  for (const DiskId disk : {0, 1})
    simulator_.get_network().partition(cluster_->block_servers[2]->get_host(),
                                       cluster_->block_servers[disk]->get_host());
  start_cluster({0, 1, 2});
  EXPECT_TRUE(has_leader());
  EXPECT_GT(get_counter("probe_cluster_record_restored"), 0);
  EXPECT_EQ(get_counter("probe_stamp_conflict"), 0);
}

TEST_F(DiskStampTest, DiskThatWasDownDoesNotCompleteAMajorityWithAnOutdatedOne) {
  start_restored_disk_with_one_that_was_down();
  EXPECT_FALSE(has_leader());
  start_disks({2});
  EXPECT_EQ(read_file(), "new");
}

TEST_F(DiskStampTest, ZeroedReplacementOfTheMissingDiskEndsTheWaitOfADiskThatWasDown) {
  create_cluster(3);
  stop_disks({1});
  simulator_.run_for(10s);
  write_file("new");
  stop_cluster();
  start_cluster({0, 1});
  ASSERT_FALSE(has_leader());
  cluster_->disks[2]->wipe();
  start_disks({2});
  EXPECT_EQ(read_file(), "new");
  EXPECT_EQ(get_counter("probe_metadata_loss"), 0);
}

// An open bug: the disks equal those of DiskThatWasDownDoesNotCompleteAMajorityWithAnOutdatedOne.
TEST_F(DiskStampTest, ClusterStartsWithADiskThatWasDownAndWithoutAnother) {
  start_with_disk_that_was_down();
  const bool has_started = has_leader();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_started), "has_started");
}

TEST_F(DiskStampTest, ConfirmationEndsTheWaitOfADiskThatWasDown) {
  start_with_disk_that_was_down();
  ASSERT_FALSE(has_leader());
  const auto names = confirm_disks();
  ASSERT_OK(names.status());
  EXPECT_THAT(*names, testing::ElementsAre("block-server-1"));
  EXPECT_EQ(read_file(), "new");
  write_file("end");
  start_disks({2});
  simulator_.run_for(30s);
  stop_disks({0});
  EXPECT_EQ(read_file(), "end");
  EXPECT_EQ(get_counter("probe_metadata_loss"), 0);
  EXPECT_EQ(get_counter("probe_stamp_conflict"), 0);
}

TEST_F(DiskStampTest, RefusedConfirmationHasNoLaterEffect) {
  start_with_disk_that_was_down();
  stop_disks({0});
  ASSERT_FALSE(has_leader());
  EXPECT_ERROR(EHOSTDOWN, confirm_disks());
  start_disks({0});
  EXPECT_FALSE(has_leader());
}

TEST_F(DiskStampTest, FalseConfirmationIsReportedWhenTheCurrentDiskReturns) {
  start_restored_disk_with_one_that_was_down();
  ASSERT_FALSE(has_leader());
  ASSERT_OK(confirm_disks().status());
  ASSERT_TRUE(has_leader());
  start_disks({2});
  EXPECT_FALSE(has_leader());
  EXPECT_GT(get_counter("probe_disk_diverged"), 0);
}

TEST_F(DiskStampTest, DiskOfAnEarlierFormatNeitherJoinsNorLeadsTheNewCluster) {
  create_cluster(3);
  simulator_.run_for(1s);
  stop_cluster();
  take_images({2});
  const auto format_disk = [this](DiskId disk) {
    ASSERT_OK(simulator_.run(block::format_disk(simulator_.get_environment(), *cluster_->disks[disk], disk,
                                                /*cluster_id=*/1, /*overwrite=*/true)));
  };
  format_disk(0);
  format_disk(1);
  start_cluster({0, 1, 2});
  EXPECT_FALSE(has_leader());
  stop_disks({2});
  format_disk(2);
  start_disks({2});
  inode_ = start_node().create_file("file");
  write_file("new");
  simulator_.run_for(1s);

  stop_cluster();
  swap_images();
  start_cluster({0, 1, 2});
  EXPECT_EQ(read_file(), "new");
  simulator_.run_for(5s);
  EXPECT_EQ(get_counter("block_server_exit_count"), 1);
  EXPECT_EQ(get_counter("probe_rollback_detected"), 0);
}

TEST_F(DiskStampTest, ReplacedBlockServerDoesNotReachAPeerThatHasMissedItsReplacement) {
  create_cluster(5, /*fault_tolerance=*/2);
  stop_disks({0, 1});
  Config config = simulator_.get_config();
  config.block_servers[0].address.host = "replacement";
  manager::DiskOperations operations(simulator_.get_environment(), [](const manager::DiskProgress&) {});
  ASSERT_OK(simulator_.run(operations.replace_disk(make_disk_entry(config.block_servers[0]), false), 1min));
  SimulatedProcess& replacement = simulator_.add_process("replacement");
  replacement.start([&replacement, config, disk = &simulator_.add_disk(kDiskSize)](Environment) {
    return run_simulated_block_server(replacement, config, *disk, 0);
  });
  simulator_.run_for(10s);

  // Without a leader, neither of the two block servers learns the new address.
  for (SimulatedProcess* process : cluster_->managers) process->crash();
  const std::string log_contents = read_disk_log(0);
  start_disks({0, 1});
  simulator_.run_for(30s);
  start_cluster({});
  ASSERT_TRUE(has_leader());
  EXPECT_EQ(get_counter("block_server_exit_count"), 1);
  EXPECT_TRUE(read_disk_log(0) == log_contents);
  EXPECT_EQ(get_counter("probe_rollback_detected"), 0);
  EXPECT_EQ(read_file(), "old");
}

TEST_F(DiskStampTest, IntactDisksNeverNeedAnAdmission) {
  create_cluster(6);
  // A power loss at each early point of a term.
  for (Duration delay = 0s; delay < 5s; delay += 50ms) {
    stop_cluster();
    start_cluster(list_all_disks());
    simulator_.run_for(delay);
  }
  // A rolling restart.
  for (const DiskId disk : list_all_disks()) {
    stop_disks({disk});
    start_disks({disk});
    simulator_.run_for(5s);
  }
  // The absence of one disk, for more terms than a stamp lists.
  stop_disks({0});
  for (int term_count = 0; term_count < 40; ++term_count) {
    stop_cluster();
    start_cluster({1, 2, 3, 4, 5});
    simulator_.run_for(15s);
  }
  write_file("new");
  start_disks({0});
  simulator_.run_for(1min);
  // An outage beyond the fault tolerance, whose disks return one by one.
  stop_disks({0, 1});
  simulator_.run_for(30s);
  stop_cluster();
  start_cluster({});
  for (const DiskId disk : list_all_disks()) {
    start_disks({disk});
    simulator_.run_for(10s);
  }
  EXPECT_EQ(read_file(), "new");
  EXPECT_EQ(get_counter("probe_disk_outdated"), 0);
  EXPECT_EQ(get_counter("probe_stamp_conflict"), 0);
}

}  // namespace
}  // namespace gyrefs::fs
