#pragma once

#include "base/range_set.h"
#include "fs/client/file_writer.h"

namespace gyrefs::fs {

// Watches the inline data that this metanode stores, such as small appends, and moves it to extents once it
// forms long runs.
class Compactor {
 public:
  Compactor(const NodeContext& context, InodeCache& inodes, FileWriter& writer)
      : context_(context), inodes_(inodes), writer_(writer), tasks_(context.tasks) {}

  // `mappings` are being stored in the block map of the inode.
  void observe_mappings(InodeId id, const std::vector<Mapping>& mappings);

  bool is_idle() const { return candidates_.empty(); }

 private:
  struct Candidates {
    RangeSet inline_ranges;
    bool has_changed = true;
  };

  Task<> run_compaction(InodeId id);

  NodeContext context_;
  InodeCache& inodes_;
  FileWriter& writer_;
  std::map<InodeId, Candidates> candidates_;
  TaskGroup tasks_;
};

}  // namespace gyrefs::fs
