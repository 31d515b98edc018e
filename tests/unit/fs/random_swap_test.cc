// Swaps more disks than the fault tolerance for blank ones while a node writes, and then returns the
// originals.
#include <sys/stat.h>

#include "file_system_fixture.h"
#include "simulator/seeds.h"

namespace gyrefs::fs {
namespace {

class RandomSwapTest : public testing::TestWithParam<uint64_t> {
 protected:
  RandomSwapTest() {
    Config& config = simulator_.get_config();
    config.fault_tolerance = 1 + simulator_.get_random_below(2);
    cluster_.emplace(simulator_, 2 * config.fault_tolerance + 1 + simulator_.get_random_below(6), 32 * kMiB,
                     2);
    writer_.start([this](Environment environment) { return run_writer(environment); });
  }

  ~RandomSwapTest() override {
    for (const auto& process : simulator_.get_processes()) {
      if (!process->is_crashed()) process->crash();
    }
  }

  static Task<Result<InodeId>> write_new_file(FileSystem& file_system, std::string name, std::string data) {
    const NewInode properties{.mode = S_IFREG | 0644};
    CO_ASSIGN_OR_RETURN(const auto attributes, co_await file_system.create(kRootInode, name, properties));
    CO_ASSIGN_OR_RETURN(const FileHandle file,
                        co_await file_system.open(attributes.inode, OpenMode::kReadable));
    const Status status = co_await file_system.write(file, 0, Buffer::copy_from(data));
    CO_RETURN_IF_ERROR(co_await file_system.close(file));
    if (!status.ok()) co_return status;
    co_return attributes.inode;
  }

  Task<> run_writer(Environment environment) {
    const auto server = create_server(writer_);
    Node node(environment, *server, writer_.get_host());
    for (;; co_await writer_.sleep_for(simulator_.get_random_duration(0s, 5s))) {
      const std::string name = std::to_string(++attempt_count_);
      const std::string data(1 + simulator_.get_random_below(simulator_.get_random_bool(0.5) ? 100 : 100'000),
                             static_cast<char>('a' + attempt_count_ % 26));
      const Result<InodeId> inode =
          co_await node.run([name, data](FileSystem& fs) { return write_new_file(fs, name, data); });
      if (inode.ok()) expected_files_[*inode] = data;
    }
  }

  // Returns more than fault_tolerance distinct disks, in random order.
  std::vector<DiskId> select_disks() {
    const size_t disk_count = cluster_->disks.size();
    const size_t tolerance = simulator_.get_config().fault_tolerance;
    const size_t count = tolerance + 1 + simulator_.get_random_below(disk_count - tolerance);
    std::vector<DiskId> disks;
    while (disks.size() < count) {
      const DiskId disk = simulator_.get_random_below(disk_count);
      if (std::ranges::count(disks, disk) == 0) disks.push_back(disk);
    }
    return disks;
  }

  // The first call for a disk swaps in a blank one, and the second the original.
  void swap_disk(DiskId id) {
    SimulatedProcess& process = *cluster_->block_servers[id];
    if (!process.is_crashed()) process.crash(CrashKind::kPowerLoss);
    SimulatedDisk& disk = *cluster_->disks[id];
    disk.restore_snapshot(std::exchange(snapshots_[id], disk.take_snapshot()));
    process.restart();
  }

  void restart_random_members() {
    for (SimulatedProcess* process : {cluster_->managers[0], cluster_->managers[1], &writer_}) {
      if (!simulator_.get_random_bool(0.3)) continue;
      process->crash();
      process->restart();
    }
  }

  void run_for_up_to(Duration limit) { simulator_.run_for(simulator_.get_random_duration(0s, limit)); }

  Simulator simulator_{GetParam()};
  std::optional<SimulatedCluster> cluster_;
  SimulatedProcess& writer_ = simulator_.add_process("writer");
  uint64_t attempt_count_ = 0;
  // The files whose close has succeeded.
  std::map<InodeId, std::string> expected_files_;
  std::map<DiskId, SimulatedDisk::Snapshot> snapshots_;
};

TEST_P(RandomSwapTest, OriginalDisksEndTheOutageWithoutALoss) {
  ASSERT_TRUE(simulator_.run_until([&] { return expected_files_.size() >= 20; }, 5min));
  const std::vector<DiskId> disks = select_disks();
  for (const DiskId disk : disks) cluster_->block_servers[disk]->crash(CrashKind::kPowerLoss);
  restart_random_members();
  for (const DiskId disk : disks) {
    swap_disk(disk);
    run_for_up_to(1s);
  }
  run_for_up_to(simulator_.get_random_bool(0.5) ? 20s : 200s);
  restart_random_members();
  // The leader can admit the last blank disks before their originals return.
  for (const DiskId disk : disks) {
    swap_disk(disk);
    run_for_up_to(5s);
  }
  const size_t file_count = expected_files_.size();
  EXPECT_TRUE(simulator_.run_until([&] { return expected_files_.size() >= file_count + 5; }, 2min));

  writer_.crash();
  TestNode reader(simulator_.add_process("reader"));
  for (const auto& [inode, data] : expected_files_)
    EXPECT_TRUE(reader.try_to_read(inode).value_or("") == data) << "inode " << inode;
  reader.shut_down();
  EXPECT_THAT(run_checker(simulator_, /*repairs=*/false).problems, testing::IsEmpty());
  EXPECT_EQ(simulator_.get_counter_total("probe_metadata_loss"), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomSwapTest, testing::ValuesIn(list_seeds(1, 12)),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace gyrefs::fs
