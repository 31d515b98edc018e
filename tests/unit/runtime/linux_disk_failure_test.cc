#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <gmock/gmock.h>
#include <linux/filter.h>
#include <linux/loop.h>
#include <linux/seccomp.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <array>
#include <filesystem>
#include <thread>

#include "runtime/combinators.h"
#include "runtime/linux/linux_disk.h"
#include "simulator/assertions.h"

namespace gyrefs {
namespace {

struct LoopDevice {
  std::string path;
  // The device is detached when its last descriptor is closed.
  int descriptor;
};

std::optional<LoopDevice> attach_loop_device(int backing_file) {
  const int control = open("/dev/loop-control", O_RDWR | O_CLOEXEC);
  if (control < 0) return std::nullopt;
  const absl::Cleanup close_control = [control] { close(control); };
  const std::string path = "/dev/loop" + std::to_string(ioctl(control, LOOP_CTL_GET_FREE));
  const int descriptor = open(path.c_str(), O_RDWR | O_CLOEXEC);
  if (descriptor < 0) return std::nullopt;
  const loop_config config{.fd = static_cast<uint32_t>(backing_file),
                           .info = {.lo_flags = LO_FLAGS_AUTOCLEAR}};
  if (ioctl(descriptor, LOOP_CONFIGURE, &config) == 0) return LoopDevice{path, descriptor};
  close(descriptor);
  return std::nullopt;
}

// Gives the calling thread the result that the sysctl kernel.io_uring_disabled gives every process.
bool disable_io_uring() {
  std::array<sock_filter, 4> filter{{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                                     BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_io_uring_setup, 0, 1),
                                     BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EPERM),
                                     BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
  const sock_fprog program{filter.size(), filter.data()};
  return prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 &&
         prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) == 0;
}

TEST(LinuxDiskFailureTest, EveryConcurrentSyncReportsAWritebackError) {
  const int backing_file = memfd_create("disk", MFD_CLOEXEC | MFD_ALLOW_SEALING);
  const absl::Cleanup close_backing_file = [backing_file] { close(backing_file); };
  ASSERT_EQ(ftruncate(backing_file, kMiB), 0);
  const std::optional<LoopDevice> device = attach_loop_device(backing_file);
  if (!device) GTEST_SKIP() << "no loop device is available";
  const absl::Cleanup close_device = [descriptor = device->descriptor] { close(descriptor); };
  LinuxRuntime runtime;
  const auto disk = open_disk(runtime, device->path, /*use_direct_io=*/false).value();

  // The seal makes every write of the loop device fail.
  ASSERT_EQ(fcntl(backing_file, F_ADD_SEALS, F_SEAL_WRITE), 0);
  ASSERT_OK(runtime.run(disk->write(0, Buffer::allocate_zeroed(kSectorSize))));
  std::vector<Task<Status>> syncs;
  syncs.push_back(disk->sync());
  syncs.push_back(disk->sync());
  for (const Status& status : runtime.run(collect_all(runtime, std::move(syncs)))) EXPECT_ERROR(EIO, status);
}

TEST(LinuxDiskFailureTest, NamesTheSettingThatDisablesIoUring) {
  const std::string path = testing::TempDir() + "gyrefs_io_uring_test_" + std::to_string(getpid());
  ASSERT_OK(create_disk_file(path, kMiB));
  std::thread([&path] {
    LinuxRuntime runtime;
    ASSERT_TRUE(disable_io_uring());
    const Status status = open_disk(runtime, path, /*use_direct_io=*/false).status();
    EXPECT_ERROR(EPERM, status);
    EXPECT_THAT(status.ToString(), testing::HasSubstr("kernel.io_uring_disabled"));
  }).join();
  std::filesystem::remove(path);
}

}  // namespace
}  // namespace gyrefs
