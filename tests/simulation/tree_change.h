#pragma once

#include "simulation/snapshot_commands.h"
#include "simulator/simulator.h"

namespace gyrefs {

// One random, atomic call on a small tree. It may be invalid, and then fails without an effect.
class TreeChange {
 public:
  // `state` is the current one of the tree.
  TreeChange(Simulator& simulator, const TreeState& state);

  Task<Status> apply(fs::FileSystem& file_system, InodeId root) const;

 private:
  enum class Kind : uint8_t {
    kWrite,
    kAppend,
    kPunchHole,
    kPreallocate,
    kTruncate,
    kChangeMode,
    kSetAttribute,
    kRemoveAttribute,
    kCreate,
    kLink,
    kRemove,
    kRename,
  };

  Task<Status> change_contents(fs::FileSystem& file_system, fs::FileHandle file) const;

  Kind kind_ = Kind::kCreate;
  // An existing path, and a directory with a name that may exist in it.
  std::string path_;
  std::string directory_;
  std::string name_;
  uint32_t type_ = 0;
  uint64_t offset_ = 0;
  std::string data_;
  // The inodes of the paths. A repetition after a lapse must not resolve them again.
  struct Targets {
    InodeId parent = 0;
    InodeId inode = 0;
    InodeId directory = 0;
  };
  std::shared_ptr<std::optional<Targets>> targets_ = std::make_shared<std::optional<Targets>>();
};

}  // namespace gyrefs
