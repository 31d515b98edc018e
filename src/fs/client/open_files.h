#pragma once

#include "fs/client/file_reader.h"
#include "fs/client/metadata_reader.h"

namespace gyrefs::fs {

struct OpenFile {
  InodeReference inode;
  OpenMode mode = OpenMode::kReadable;
  std::shared_ptr<ReadAheadState> read_ahead;
};

// The file handles of one incarnation. The open token of each open inode is pinned, which defers its
// deletion.
class OpenFiles {
 public:
  OpenFiles(const NodeContext& context, InodeCache& inodes, MetadataReader& metadata, Flusher& flusher,
            SizePublisher& publisher)
      : context_(context), inodes_(inodes), metadata_(metadata), flusher_(flusher), publisher_(publisher) {}

  Task<Result<FileHandle>> open(InodeId id, OpenMode mode);
  Status close(FileHandle handle);
  // Fails with EIO for a handle of an earlier incarnation.
  Result<OpenFile> find(FileHandle handle) const;

 private:
  Task<Status> refresh_permissions(InodeId id);
  void drop_reference(const InodeReference& inode, OpenMode mode);

  NodeContext context_;
  InodeCache& inodes_;
  MetadataReader& metadata_;
  Flusher& flusher_;
  SizePublisher& publisher_;
  std::map<uint64_t, OpenFile> files_;
  uint64_t last_handle_id_ = 0;
};

}  // namespace gyrefs::fs
