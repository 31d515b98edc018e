#include "runtime/linux/linux_runtime.h"

#include <gmock/gmock.h>

#include <csignal>
#include <filesystem>
#include <thread>

#include "runtime/linux/linux_disk.h"
#include "simulator/assertions.h"

namespace gyrefs {
namespace {

TEST(LinuxRuntimeTest, RunsWorkOnAnotherThread) {
  LinuxRuntime runtime;
  EXPECT_NE(runtime.run(run_on_worker(runtime, [] { return std::this_thread::get_id(); })),
            std::this_thread::get_id());
}

TEST(LinuxRuntimeTest, FiresEarlierTimerAfterLaterOneIsSet) {
  LinuxRuntime runtime;
  Event never_set;
  const auto wait_twice = [&]() -> Task<bool> {
    co_await run_on_worker(runtime, [] { return 0; });
    co_await runtime.sleep_for(1ms);
    co_return co_await never_set.wait_until(runtime.get_time() + 1ms);
  };
  EXPECT_EQ(runtime.run(run_with_timeout(runtime, 1h, wait_twice())), false);
}

TEST(LinuxRuntimeTest, ReportsTerminationSignal) {
  LinuxRuntime runtime;
  Task<int> signal_number = runtime.wait_for_termination_signal();
  ASSERT_EQ(raise(SIGTERM), 0);
  EXPECT_EQ(runtime.run(std::move(signal_number)), SIGTERM);
}

enum class DiskMode : uint8_t { kBuffered, kDirect, kInMemory };

class LinuxDiskTest : public testing::TestWithParam<DiskMode> {
 protected:
  static constexpr uint64_t kDiskSize = 16 * kMiB;

  void SetUp() override {
    ASSERT_OK(create_disk_file(path, kDiskSize));
    disk = open_disk(runtime, path, use_direct_io).value();
  }
  void TearDown() override { std::filesystem::remove(path); }

  Task<> write_sector(uint64_t sector) {
    EXPECT_OK(co_await disk->write(sector * kSectorSize, Buffer::copy_from(get_sector_contents(sector))));
  }
  static std::string get_sector_contents(uint64_t sector) {
    std::string contents = std::to_string(sector);
    contents.resize(kSectorSize, 'x');
    return contents;
  }

  const bool use_direct_io = GetParam() != DiskMode::kBuffered;
  const std::string path = (GetParam() == DiskMode::kInMemory ? "/dev/shm/" : testing::TempDir()) +
                           "gyrefs_disk_test_" + std::to_string(getpid());
  LinuxRuntime runtime;
  std::unique_ptr<Disk> disk;
};
INSTANTIATE_TEST_SUITE_P(Modes, LinuxDiskTest,
                         testing::Values(DiskMode::kBuffered, DiskMode::kDirect, DiskMode::kInMemory));

TEST_P(LinuxDiskTest, KeepsMoreConcurrentWritesThanQueueEntries) {
  std::vector<Task<>> writes;
  std::string expected;
  for (uint64_t sector = 0; sector < 1000; ++sector) {
    writes.push_back(write_sector(sector));
    expected += get_sector_contents(sector);
  }
  runtime.run(run_all(runtime, std::move(writes)));
  ASSERT_OK(runtime.run(disk->sync()));
  disk.reset();
  disk = open_disk(runtime, path, use_direct_io).value();
  expected.resize(kDiskSize);
  EXPECT_TRUE(runtime.run(disk->read(0, disk->get_size())).value().get_view() == expected);
}

TEST_P(LinuxDiskTest, ZeroAheadOverwritesNoData) {
  constexpr uint64_t kSectorCount = kDiskSize / kSectorSize;
  std::string expected(kDiskSize, '\0');
  // Each pass writes between the sectors of the earlier ones, in descending and then in ascending order.
  for (const uint64_t stride : {1021, 397, 61}) {
    std::vector<Task<>> writes;
    for (uint64_t index = stride; index < kSectorCount; index += stride) {
      for (const uint64_t sector : {kSectorCount - index, index}) {
        writes.push_back(write_sector(sector));
        expected.replace(sector * kSectorSize, kSectorSize, get_sector_contents(sector));
      }
    }
    runtime.run(run_all(runtime, std::move(writes)));
    ASSERT_OK(runtime.run(disk->write_durably(0, Buffer::copy_from(get_sector_contents(stride)))));
    expected.replace(0, kSectorSize, get_sector_contents(stride));
    disk.reset();
    disk = open_disk(runtime, path, use_direct_io).value();
  }
  EXPECT_TRUE(runtime.run(disk->read(0, kDiskSize)).value().get_view() == expected);
}

TEST_P(LinuxDiskTest, KeepsSmallWritesThatAreConcurrentWithALargeWrite) {
  const std::string large_contents(kDiskSize / 2, 'a');
  std::string expected = large_contents;
  const auto write_large_range = [&]() -> Task<> {
    EXPECT_OK(co_await disk->write(0, Buffer::copy_from(large_contents)));
  };
  std::vector<Task<>> writes;
  writes.push_back(write_large_range());
  for (int count = 0; count < 100; ++count) {
    const uint64_t sector = expected.size() / kSectorSize;
    writes.push_back(write_sector(sector));
    expected += get_sector_contents(sector);
  }
  runtime.run(run_all(runtime, std::move(writes)));
  EXPECT_TRUE(runtime.run(disk->read(0, expected.size())).value().get_view() == expected);
}

TEST_P(LinuxDiskTest, CancelledWriteKeepsItsBuffer) {
  const std::string expected(kDiskSize, 'a');
  runtime.run(run_with_timeout(runtime, 0s, disk->write(0, Buffer::copy_from(expected))));
  disk.reset();
  disk = open_disk(runtime, path, use_direct_io).value();
  EXPECT_TRUE(runtime.run(disk->read(0, kDiskSize)).value().get_view() == expected);
}

TEST_P(LinuxDiskTest, ServesMoreConcurrentSmallReadsThanQueueEntries) {
  constexpr uint64_t kSectorCount = 1000;
  std::string contents;
  for (uint64_t sector = 0; sector < kSectorCount; ++sector) contents += get_sector_contents(sector);
  ASSERT_OK(runtime.run(disk->write_durably(0, Buffer::copy_from(contents))));
  const auto read_sectors = [this] {
    std::vector<Task<Result<Buffer>>> reads;
    reads.reserve(kSectorCount);
    for (uint64_t sector = 0; sector < kSectorCount; ++sector)
      reads.push_back(disk->read(sector * kSectorSize, kSectorSize));
    return collect_all(runtime, std::move(reads));
  };
  // The cancelled reads must release their entries.
  runtime.run(run_with_timeout(runtime, 0s, read_sectors()));
  const std::vector<Result<Buffer>> results = runtime.run(read_sectors());
  for (uint64_t sector = 0; sector < kSectorCount; ++sector)
    EXPECT_EQ(results[sector].value().get_view(), get_sector_contents(sector));
}

TEST_P(LinuxDiskTest, RefusesBadRangeAndReportsTruncatedFile) {
  EXPECT_ERROR(EINVAL, runtime.run(disk->read(1, kSectorSize)));
  EXPECT_ERROR(EINVAL, runtime.run(disk->write(kDiskSize, Buffer::allocate_zeroed(kSectorSize))));
  std::filesystem::resize_file(path, kSectorSize);
  EXPECT_ERROR(EIO, runtime.run(disk->read(0, 2 * kSectorSize)));
}

TEST_P(LinuxDiskTest, RefusesUnusablePaths) {
  EXPECT_ERROR(EBUSY, open_disk(runtime, path, use_direct_io));
  EXPECT_ERROR(EEXIST, create_disk_file(path, kMiB));
  EXPECT_EQ(std::filesystem::file_size(path), kDiskSize);
  EXPECT_ERROR(EINVAL, create_disk_file(path + ".missing", 100));
  EXPECT_ERROR(EINVAL, open_disk(runtime, testing::TempDir(), use_direct_io));
  EXPECT_THAT(open_disk(runtime, path + ".missing", use_direct_io).status().ToString(),
              testing::HasSubstr(path + ".missing: No such file"));
}

}  // namespace
}  // namespace gyrefs
