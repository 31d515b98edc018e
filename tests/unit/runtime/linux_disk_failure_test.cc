#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <gtest/gtest.h>
#include <linux/loop.h>
#include <sys/ioctl.h>
#include <sys/mman.h>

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

}  // namespace
}  // namespace gyrefs
