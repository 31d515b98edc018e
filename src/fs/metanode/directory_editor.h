#pragma once

#include "fs/client/change_admission.h"
#include "fs/client/metadata_reader.h"
#include "fs/metanode/directory.h"

namespace gyrefs::fs {

// Executes directory changes, exactly once. It becomes the metanode of every inode that a change touches, and
// logs one transaction.
class DirectoryEditor {
 public:
  DirectoryEditor(const NodeContext& context, InodeCache& inodes, InodeOwner& owner, MetadataReader& metadata,
                  ChangeAdmission& admission)
      : context_(context),
        inodes_(inodes),
        owner_(owner),
        metadata_(metadata),
        admission_(admission),
        tasks_(context.tasks) {}

  Task<Result<proto::DirectoryChangeReply>> execute(Incarnation sender,
                                                    const proto::DirectoryChangeRequest& request);

 private:
  struct Attempt;

  Task<Result<proto::DirectoryChangeReply>> run_change(Incarnation sender,
                                                       const proto::DirectoryChangeRequest& request);
  Task<> reserve_metadata(Attempt& attempt);
  Task<Result<bool>> run_attempt(Attempt& attempt);
  // Returns false if the attempt lacks an inode that its removal or rename affects.
  Task<bool> require_named_inodes(Attempt& attempt);
  // Each fails with kConflict, and changes nothing, if it needs an inode or a token that the attempt
  // lacks.
  Task<Status> add_change(Attempt& attempt);
  Task<Status> add_creation(Attempt& attempt, const OptionalEntry& entry);
  Task<Status> add_rename(Attempt& attempt, const proto::DirectoryRecord& entry);
  Task<Result<std::set<InodeId>>> list_ancestors(InodeId directory);
  InodeId allocate_inode_id(bool is_local, bool is_regular_file);
  // Sets Attempt::new_id. For a retained creation, returns once the sender has pinned its open token.
  Task<Status> select_inode_id(Attempt& attempt);
  Task<> prefetch_token(token::TokenKey key);

  NodeContext context_;
  InodeCache& inodes_;
  InodeOwner& owner_;
  MetadataReader& metadata_;
  ChangeAdmission& admission_;
  uint32_t allocated_count_ = 0;
  // The values of DirectoryChangeReply::offered_inode that no attempt has used.
  std::set<InodeId> offered_ids_;
  // By directory and name: set at the end of the first of the creations in progress.
  std::map<std::pair<InodeId, std::string>, std::shared_ptr<Event>> pending_creations_;
  TaskGroup tasks_;
};

}  // namespace gyrefs::fs
