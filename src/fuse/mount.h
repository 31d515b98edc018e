#pragma once

#include <memory>

#include "fs/node.h"
#include "fuse/channel/connection.h"
#include "fuse/lock_filter/local_lock_filter.h"

namespace gyrefs::fuse {

// Serves a Node to the kernel at one path. Event loop only; environment.runtime must be the Linux runtime.
//
// Usage: create, wait for wait_until_unmounted or for a termination signal, unmount, then Node::shut_down.
// The process must not access its own mount.
class Mount {
 public:
  // Serves `node`, which must have joined, on `connection`. The supervisor reads the absolute `config_path`
  // after the death of this process.
  static Task<Result<std::unique_ptr<Mount>>> create(Environment environment, fs::Node& node,
                                                     rpc::RpcServer& rpc_server, Connection connection,
                                                     std::string config_path);
  explicit Mount(Runtime& runtime);
  ~Mount();

  // Waits until the kernel has ended the connection, or the mount namespace of this process has no reachable
  // mount of the root directory, as after `umount --lazy`.
  Task<> wait_until_unmounted();
  // Detaches the mount, even a busy one, answers the calls in progress and closes all files. Descriptors that
  // are still open then fail with ENOTCONN. Must be awaited before destruction, also after
  // wait_until_unmounted.
  Task<> unmount();

 private:
  class Session;

  Runtime& runtime_;
  std::unique_ptr<LocalLockFilter> lock_filter_;
  std::unique_ptr<MountPoint> mount_point_;
  std::unique_ptr<Session> session_;
};

}  // namespace gyrefs::fuse
