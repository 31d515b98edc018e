#pragma once

#include "fs/client/directory_watches.h"
#include "fs/client/inode_retainer.h"
#include "fs/client/metadata_reader.h"

namespace gyrefs::fs {

// Fails with ENAMETOOLONG or EINVAL unless a directory can have an entry `name`.
Status check_entry_name(const std::string& name);

// Sends directory changes to the directory's metanode, so that nodes that share a directory share its group
// commit and move no token. The arguments are those of FileSystem.
class DirectoryClient {
 public:
  DirectoryClient(const NodeContext& context, InodeCache& inodes, MetadataReader& metadata,
                  DirectoryWatches& watches, InodeRetainer& retainer)
      : context_(context), inodes_(inodes), metadata_(metadata), watches_(watches), retainer_(retainer) {}

  Task<Result<Attributes>> create(InodeId directory, std::string name, NewInode properties,
                                  Credentials caller);
  Task<Result<Attributes>> link(InodeId inode, InodeId directory, std::string name, Credentials caller);
  Task<Status> remove(InodeId directory, std::string name, bool is_directory, Credentials caller);
  Task<Status> rename(InodeId source_directory, std::string source_name, InodeId target_directory,
                      std::string target_name, RenameMode mode, Credentials caller);

 private:
  Task<Result<Attributes>> get_result_attributes(InodeId inode, proto::Inode last_record);
  // `creation` is null for other changes.
  Task<Result<proto::DirectoryChangeReply>> send_change(InodeId directory, std::string name,
                                                        proto::DirectoryChangeRequest request,
                                                        Credentials caller,
                                                        const NewInode* creation = nullptr);
  void record_existing_file(const proto::DirectoryChangeReply& reply, const NewInode& creation);
  Task<> prefetch_mode(InodeReference inode);

  NodeContext context_;
  InodeCache& inodes_;
  MetadataReader& metadata_;
  DirectoryWatches& watches_;
  InodeRetainer& retainer_;
  uint64_t last_sequence_ = 0;
  TaskGroup tasks_{context_.tasks};
};

}  // namespace gyrefs::fs
