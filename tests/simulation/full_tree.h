#pragma once

#include "fs/file_system.h"
#include "simulator/simulator.h"

namespace gyrefs {

// The directory of one client of the exhaustion scenario, and the calls on it. Each method returns the first
// error that a full file system does not explain.
class FullTree {
 public:
  // `snapshot_count` is shared by all trees, and counts the creations of snapshots that have begun.
  FullTree(Simulator& simulator, std::string name, uint64_t& snapshot_count, bool has_delays)
      : simulator_(simulator),
        name_(std::move(name)),
        snapshot_count_(snapshot_count),
        has_delays_(has_delays) {}

  // Creates inodes with ACLs or symlink targets, or files with small extents, of about `metadata_bytes`.
  Task<Status> populate(fs::FileSystem& fs, uint64_t metadata_bytes);
  // Adds file data, and then metadata, each until ENOSPC.
  Task<Status> fill(fs::FileSystem& fs);
  // Makes every kind of change, in a random order.
  Task<Status> change(fs::FileSystem& fs);
  Task<Status> add_snapshot(fs::FileSystem& fs);
  // Deletes all snapshots, and waits until their versions are purged.
  Task<Status> delete_snapshots(fs::FileSystem& fs);
  // Verifies a file that no change has touched, and removes the directory. No snapshot exists.
  Task<Status> remove(fs::FileSystem& fs);

  const std::string& get_name() const { return name_; }
  // Returns the time of the last result of a call, or of start_step.
  TimePoint get_progress_time() const { return progress_time_; }
  // Precedes each of the methods above. `runtime` is that of the node that makes the calls.
  void start_step(Runtime& runtime) {
    runtime_ = &runtime;
    reset_progress_time();
  }

 private:
  enum class Change : uint8_t {
    kChangeOwners,
    kSetAcls,
    kSetExtendedAttributes,
    kRenameFiles,
    kLinkFiles,
    kUnlinkFiles,
    kScanProject,
    kChargeInodes,
    kCreateSnapshot,
    kDeleteSnapshot,
    kTruncateFragmentedFile,
    kPunchHole,
    kOverwriteExtents,
    kUnlinkFragmentedFile,
    kCount,
  };
  struct File {
    std::string name;
    InodeId inode = 0;
  };

  void reset_progress_time() { progress_time_ = simulator_.get_time(); }
  // Returns `status` with `description`, or OK if it is ENOSPC and `may_lack_space`.
  Status check_result(const Status& status, std::string_view description, bool may_lack_space = true);
  std::string make_acl(size_t entry_count);
  Task<Status> create_inodes(fs::FileSystem& fs, uint64_t metadata_bytes);
  Task<Status> write_fragmented_files(fs::FileSystem& fs, uint64_t metadata_bytes);
  Task<Status> apply_change(fs::FileSystem& fs, Change change);
  Task<Status> change_file(fs::FileSystem& fs, Change change, File& file);
  Task<Status> change_extents(fs::FileSystem& fs, Change change, InodeId inode);

  Simulator& simulator_;
  Runtime* runtime_ = nullptr;
  std::string name_;
  uint64_t& snapshot_count_;
  bool has_delays_;
  InodeId directory_ = 0;
  std::vector<File> files_;
  std::vector<File> fragmented_files_;
  uint64_t fragmented_file_size_ = 0;
  // The directory and some of its files are then in different projects.
  bool has_incomplete_scan_ = false;
  TimePoint progress_time_;
};

}  // namespace gyrefs
