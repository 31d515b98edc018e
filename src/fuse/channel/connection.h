#pragma once

#include "fuse/channel/device.h"
#include "fuse/channel/kernel_features.h"
#include "fuse/channel/mount_point.h"
#include "runtime/environment.h"

namespace gyrefs::fuse {

// Bounds the RELEASE requests in progress, which are the only background requests.
constexpr uint16_t kMaxBackgroundCount = 1024;

// A mount whose protocol is negotiated. Its requests wait until something reads the device.
struct Connection {
  // Mounts at the directory `path`, after a lazy unmount of a mount that a dead daemon left there. Follows
  // reserve_mount_point. Blocks.
  static Result<Connection> create(const Environment& environment, const std::string& path);

  // Fails every request with EIO. Returns after an unmount.
  Task<> reject_requests(Environment environment) const;

  std::unique_ptr<MountPoint> mount_point;
  std::shared_ptr<Device> device;
  RequestLimit limit;
};

}  // namespace gyrefs::fuse
