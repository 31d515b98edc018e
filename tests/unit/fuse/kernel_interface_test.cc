#include <gmock/gmock.h>
#include <unistd.h>

#include <fstream>
#include <sstream>

#include "base/types.h"
#include "fuse/caller_inspector.h"
#include "fuse/kernel_limits.h"
#include "fuse/mount_point.h"
#include "simulator/assertions.h"

namespace gyrefs::fuse {
namespace {

using testing::HasSubstr;

class KernelLimitsTest : public testing::Test {
 protected:
  void TearDown() override { unlink(path_.c_str()); }

  Result<uint16_t> ensure_page_count(uint64_t page_count) {
    return ensure_max_pages(page_count * getpagesize(), logger_, path_);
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
  const uint16_t max_pages = ensure_page_count(4096).value();
  EXPECT_GT(max_pages, 4096);
  EXPECT_EQ(read_limit(), max_pages);
  EXPECT_GT(ensure_page_count(16).value(), 16);
  EXPECT_EQ(read_limit(), max_pages);
}

TEST_F(KernelLimitsTest, AcceptsOnlySmallAtomicSizeOnOldKernel) {
  EXPECT_THAT(std::string(ensure_page_count(256).status().message()), HasSubstr("Linux 6.13"));
  EXPECT_EQ(ensure_page_count(255).value(), 256);
}

TEST_F(KernelLimitsTest, RejectsSizeBeyondProtocol) { EXPECT_ERROR(EINVAL, ensure_page_count(65535)); }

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
