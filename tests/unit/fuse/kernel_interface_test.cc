#include <gmock/gmock.h>
#include <unistd.h>

#include <fstream>
#include <sstream>

#include "base/types.h"
#include "fuse/caller/caller_thread.h"
#include "fuse/channel/kernel_features.h"
#include "fuse/channel/mount_table.h"

namespace gyrefs::fuse {
namespace {

class KernelLimitsTest : public testing::Test {
 protected:
  void TearDown() override { unlink(path_.c_str()); }

  uint16_t choose_page_count(uint64_t page_count) {
    return choose_request_limit(page_count * getpagesize(), logger_, path_).page_count;
  }
  uint64_t read_limit() const {
    uint64_t limit = 0;
    std::ifstream(path_) >> limit;
    return limit;
  }

  const std::string path_ = testing::TempDir() + "max_pages_limit_" + std::to_string(getpid());
  spdlog::logger logger_{"test"};
};

TEST_F(KernelLimitsTest, RaisesLimitAndNeverLowersIt) {
  std::ofstream(path_) << "256\n";
  EXPECT_EQ(choose_page_count(4096), 4096);
  EXPECT_EQ(read_limit(), 4096);
  EXPECT_EQ(choose_page_count(16), 16);
  EXPECT_EQ(read_limit(), 4096);
}

TEST_F(KernelLimitsTest, UsesFixedLimitOfOldKernel) {
  EXPECT_EQ(choose_page_count(4096), 256);
  EXPECT_EQ(choose_page_count(32), 32);
}

TEST(RequestLimitTest, CountsPagesOfEachBuffer) {
  const uint64_t page_size = getpagesize();
  const RequestLimit limit{4};
  const std::array unaligned{CallerThread::make_buffer(page_size - 1, 10 * page_size)};
  EXPECT_FALSE(limit.is_filled_by(2 * page_size + 1, unaligned));
  EXPECT_FALSE(limit.can_be_filled_by(2 * page_size + 1, 1));
  EXPECT_TRUE(limit.is_filled_by(2 * page_size + 2, unaligned));
  EXPECT_TRUE(limit.can_be_filled_by(2 * page_size + 2, 1));

  const std::vector small_buffers(8, CallerThread::make_buffer(page_size, 10));
  EXPECT_FALSE(limit.is_filled_by(30, small_buffers));
  EXPECT_TRUE(limit.is_filled_by(31, small_buffers));
  EXPECT_FALSE(limit.can_be_filled_by(3, 8));
  EXPECT_TRUE(limit.can_be_filled_by(4, 8));
}

TEST(MountTableTest, FindsTopmostMount) {
  const auto find = [](const std::string& path) {
    std::istringstream table(
        "20 1 8:1 / / rw - ext4 /dev/sda1 rw\n"
        "malformed - line\n"
        "30 20 0:40 / /mnt/a\\040b rw shared:1 - autofs systemd-1 rw\n"
        "31 30 0:41 / /mnt/a\\040b rw - fuse.gyrefs cluster rw\n");
    return find_mount(table, path);
  };
  EXPECT_EQ(find("/mnt/a b"), (MountTableEntry{"0:41", "fuse.gyrefs"}));
  EXPECT_EQ(find("/mnt"), std::nullopt);
}

TEST(SystemCallTest, ParsesEachThreadState) {
  const std::optional<SystemCall> call =
      parse_system_call("77 0x3 0x1000 0x0 0x0 0x0 0x10 0x7ffc0 0x7f001\n");
  ASSERT_TRUE(call);
  EXPECT_EQ(call->number, 77);
  EXPECT_EQ(call->arguments[1], 4096);
  EXPECT_EQ(call->arguments[5], 16);
  EXPECT_EQ(parse_system_call("-1 0x7ffc0 0x7f001\n").value().number, -1);
  EXPECT_EQ(parse_system_call("77 0x3 0x1000 0x0 0x0 0x0 0x0 0x0 0x0\n").value().number, -1);
  for (const char* text : {"", "running\n", "77 0x3\n"}) EXPECT_FALSE(parse_system_call(text)) << text;
}

}  // namespace
}  // namespace gyrefs::fuse
