#include "fuse/file_lease_switch.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

namespace gyrefs::fuse {
namespace {

class FileLeaseSwitchTest : public testing::Test {
 protected:
  FileLeaseSwitchTest() { std::filesystem::create_directory(directory_); }
  ~FileLeaseSwitchTest() override { std::filesystem::remove_all(directory_); }

  int read_setting() const {
    int value = -1;
    std::ifstream(paths_.setting) >> value;
    return value;
  }

  const std::string directory_ = testing::TempDir() + "file-lease-switch-" + std::to_string(getpid());
  const FileLeaseSwitch::Paths paths_{directory_ + "/setting", directory_ + "/state"};
};

TEST_F(FileLeaseSwitchTest, LastInstanceRestoresTheSetting) {
  std::ofstream(paths_.setting) << 1;
  auto first = FileLeaseSwitch::create(paths_).value();
  auto second = FileLeaseSwitch::create(paths_).value();
  first.reset();
  EXPECT_EQ(read_setting(), 0);
  second.reset();
  EXPECT_EQ(read_setting(), 1);

  std::ofstream(paths_.setting) << 0;
  FileLeaseSwitch::create(paths_).value().reset();
  EXPECT_EQ(read_setting(), 0) << "the administrator has disabled leases";
}

TEST_F(FileLeaseSwitchTest, SuccessorOfKilledProcessRestoresTheSetting) {
  std::ofstream(paths_.setting) << 0;
  std::ofstream(paths_.state) << '\0';
  FileLeaseSwitch::create(paths_).value().reset();
  EXPECT_EQ(read_setting(), 1);
}

TEST_F(FileLeaseSwitchTest, FailsIfTheSettingIsNotWritable) {
  EXPECT_TRUE(has_error(FileLeaseSwitch::create({directory_ + "/absent/setting", paths_.state}), ENOENT));
}

}  // namespace
}  // namespace gyrefs::fuse
