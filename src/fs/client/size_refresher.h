#pragma once

#include "fs/client/metadata_reader.h"

namespace gyrefs::fs {

// A node can die between its change of a size and the announcement, as the writer or as the metanode, and no
// log says which announcements were pending. So after each recovery, a node fetches the size of every file
// that it watches.
class SizeRefresher {
 public:
  SizeRefresher(const NodeContext& context, InodeCache& inodes, MetadataReader& metadata);

  // Returns once the kernel's size of `inode` includes the changes of all recovered members.
  Task<Status> refresh_size(InodeReference inode);
  // The same after the grant of a lock, which may precede the view in which its last holder is recovered.
  Task<Status> refresh_size_after_grant(InodeReference inode);
  // Passes the current size to the kernel, if the file is open for reading.
  Task<Status> fetch_size(InodeReference inode);
  // The same, but also waits for the changes in progress of which the metanode knows nothing.
  Task<Status> fetch_size_from_all_writers(InodeReference inode);

 private:
  Task<> watch_recoveries();
  Task<> refresh_in_background(InodeReference inode);

  NodeContext context_;
  InodeCache& inodes_;
  MetadataReader& metadata_;
  // Both from the last view.
  uint64_t recovered_count_ = 0;
  bool has_pending_recovery_ = false;
  Semaphore refresh_slots_{64};
  TaskGroup tasks_;
};

}  // namespace gyrefs::fs
