#pragma once

#include <spdlog/logger.h>

#include <istream>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"

struct fuse_session;

namespace gyrefs::fuse {

struct MountTableEntry {
  // "MAJOR:MINOR", unique while the superblock exists.
  std::string device;
  std::string type;

  bool operator==(const MountTableEntry&) const = default;
};

// Returns the topmost mount at the canonical `path`. `table` has the format of /proc/self/mountinfo.
std::optional<MountTableEntry> find_mount(std::istream& table, const std::string& path);
// Returns the paths at which the root of the file system `device` is mounted, or with `includes_subtrees`
// any part of it.
std::vector<std::string> list_mount_paths(std::istream& table, const std::string& device,
                                          bool includes_subtrees = false);
// Returns the "MAJOR:MINOR" of `path`, or an empty string after an error. Causes no GETATTR.
std::string read_cached_device(const std::string& path);

// Runs the checks of MountPoint::create, so that a daemon can fail before it waits for its cluster.
Status check_mount_point(const std::string& path, spdlog::logger& logger);

// A FUSE mount, made and removed by libfuse. The destructor unmounts lazily. Both block.
class MountPoint {
 public:
  // `source` is the name that the mount table shows.
  static Result<std::unique_ptr<MountPoint>> create(const std::string& path, const std::string& source,
                                                    spdlog::logger& logger);
  MountPoint(std::string path, fuse_session* session);
  MountPoint(const MountPoint&) = delete;
  MountPoint& operator=(const MountPoint&) = delete;
  ~MountPoint();

  // The descriptor of /dev/fuse. The destructor closes it.
  int get_descriptor() const;
  const std::string& get_path() const { return path_; }
  // As in MountTableEntry.
  std::string get_device() const { return entry_.value_or(MountTableEntry()).device; }

 private:
  const std::string path_;
  fuse_session* const session_;
  const std::optional<MountTableEntry> entry_;
};

}  // namespace gyrefs::fuse
