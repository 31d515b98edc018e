#pragma once

#include "fs/client/file_reader.h"
#include "fs/client/metadata_reader.h"

namespace gyrefs::fs {

struct OpenFile {
  InodeReference inode;
  OpenMode mode = OpenMode::kReadable;
  std::shared_ptr<ReadAheadState> read_ahead;
};

// The file handles of a session, without the state of an incarnation.
struct HandleList {
  Incarnation session = kNoIncarnation;
  uint64_t last_handle_id = 0;
  std::map<uint64_t, std::pair<InodeId, OpenMode>> files;
};

// The file handles of one incarnation. The open token of each open inode is pinned, which defers its
// deletion.
class OpenFiles {
 public:
  OpenFiles(const NodeContext& context, InodeCache& inodes, MetadataReader& metadata, Flusher& flusher,
            SizePublisher& publisher)
      : context_(context), inodes_(inodes), metadata_(metadata), flusher_(flusher), publisher_(publisher) {}

  Task<Result<FileHandle>> open(InodeId id, OpenMode mode) { return add_handle(id, mode, 0); }
  Status close(FileHandle handle);
  // Fails with EIO for a handle of an earlier session, and for one that was not inherited.
  Result<OpenFile> find(FileHandle handle) const;
  HandleList list_handles() const;
  // Opens the files of a lapsed incarnation under their handles. Precedes every open.
  Task<> inherit_handles(HandleList handles);

 private:
  // Opens the file under `handle_id`, or under a new id if that is 0.
  Task<Result<FileHandle>> add_handle(InodeId id, OpenMode mode, uint64_t handle_id);
  Task<> inherit_handle(InodeId id, OpenMode mode, uint64_t handle_id);
  Task<Status> refresh_permissions(InodeId id);
  // The size and the times may be outdated.
  Task<Result<Attributes>> fetch_permissions(InodeId id);
  void drop_reference(const InodeReference& inode, OpenMode mode);

  NodeContext context_;
  InodeCache& inodes_;
  MetadataReader& metadata_;
  Flusher& flusher_;
  SizePublisher& publisher_;
  std::map<uint64_t, OpenFile> files_;
  Incarnation session_ = context_.membership.get_incarnation();
  uint64_t last_handle_id_ = 0;
  uint64_t last_inherited_id_ = 0;
};

}  // namespace gyrefs::fs
