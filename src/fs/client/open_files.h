#pragma once

#include "fs/client/file_reader.h"
#include "fs/client/metadata_reader.h"

namespace gyrefs {

struct OpenFile {
  InodeReference inode;
  std::shared_ptr<ReadAheadState> read_ahead;
};

// The file handles of one incarnation. The open token of each open inode is pinned, which defers its
// deletion.
class OpenFiles {
 public:
  OpenFiles(const NodeContext& context, InodeCache& inodes, MetadataReader& metadata, Flusher& flusher)
      : context_(context), inodes_(inodes), metadata_(metadata), flusher_(flusher) {}

  Task<Result<FileHandle>> open(InodeId id);
  Status close(FileHandle handle);
  // Fails with EIO for a handle of an earlier incarnation.
  Result<OpenFile> find(FileHandle handle) const;

 private:
  void drop_reference(const InodeReference& inode);

  NodeContext context_;
  InodeCache& inodes_;
  MetadataReader& metadata_;
  Flusher& flusher_;
  std::map<uint64_t, OpenFile> files_;
  uint64_t last_handle_id_ = 0;
};

}  // namespace gyrefs
