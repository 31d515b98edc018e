#pragma once

#include <spdlog/logger.h>

#include <memory>
#include <optional>
#include <string>

#include "base/result.h"
#include "fuse/channel/mount_table.h"

struct fuse_session;

namespace gyrefs::fuse {

// Runs the checks of MountPoint::create, so that a daemon can fail before it waits for its cluster. Returns
// the canonical form of `path`.
Result<std::string> check_mount_point(const std::string& path, spdlog::logger& logger);
// The same, and then waits without a timeout for the exit of an earlier daemon that has reserved `path` in
// this mount namespace. The reservation lasts until this process exits.
Status reserve_mount_point(const std::string& path, spdlog::logger& logger);
// Undoes the protection by MountPoint::create. `directory` is canonical, and has no FUSE mount. Blocks.
Status unprotect_mount_point(const std::string& directory);

// A FUSE mount, made and removed by libfuse. The destructor unmounts lazily. Both block.
//
// The directory below the mount is immutable, or has a read-only tmpfs, so that applications cannot write to
// the local disk while no daemon runs. That outlasts the mount, because a job can outlast an unmount.
class MountPoint {
 public:
  // `source` is the name that the mount table shows.
  static Result<std::unique_ptr<MountPoint>> create(const std::string& path, const std::string& source,
                                                    bool updates_access_times, spdlog::logger& logger);
  MountPoint(std::string path, fuse_session* session);
  MountPoint(const MountPoint&) = delete;
  MountPoint& operator=(const MountPoint&) = delete;
  ~MountPoint();

  // The descriptor of /dev/fuse. The destructor closes it.
  int get_descriptor() const;
  const std::string& get_path() const { return path_; }
  // "MAJOR:MINOR".
  std::string get_device() const { return entry_.value_or(MountTableEntry()).device; }

 private:
  const std::string path_;
  fuse_session* const session_;
  const std::optional<MountTableEntry> entry_;
};

}  // namespace gyrefs::fuse
