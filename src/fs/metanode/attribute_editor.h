#pragma once

#include "fs/client/change_admission.h"
#include "fs/client/metadata_reader.h"
#include "fs/metanode/inode_owner.h"

namespace gyrefs::fs {

// Changes attributes, the size included, and extended attributes, by becoming the inode's metanode.
class AttributeEditor {
 public:
  AttributeEditor(const NodeContext& context, InodeCache& inodes, InodeOwner& owner, Flusher& flusher,
                  MetadataReader& metadata, SizeNotifier& notifier, ChangeAdmission& admission)
      : context_(context),
        inodes_(inodes),
        owner_(owner),
        flusher_(flusher),
        metadata_(metadata),
        notifier_(notifier),
        admission_(admission) {}

  Task<Result<Attributes>> set_attributes(InodeId id, AttributeChanges changes, Credentials caller);
  Task<Result<CheckedMode>> clear_privileges(InodeReference inode, Credentials caller);
  Task<Status> set_extended_attribute(InodeId id, std::string name, std::optional<std::string> value,
                                      ExtendedAttributeMode mode, Credentials caller);

 private:
  // Returns true if the file has become shorter.
  Task<Result<bool>> commit_attributes(InodeId id, AttributeChanges changes, Credentials caller);
  // One attempt of commit_attributes, and one of set_extended_attribute.
  Task<Result<bool>> try_commit_attributes(InodeId id, const AttributeChanges& changes,
                                           const Credentials& caller, GrowthReservation& growth);
  Task<Status> try_set_extended_attribute(InodeId id, const std::string& name,
                                          const std::optional<std::string>& value, ExtendedAttributeMode mode,
                                          const Credentials& caller, GrowthReservation& growth);
  // Stores the size and the time of this node's dirty writes in `inode`, so that their flush or replay
  // changes neither. Returns the sequence of the last one, or 0. The caller has pinned the whole file for
  // writing.
  Task<Result<storage::LogPosition>> absorb_dirty_writes(LockedInode& inode, InodeChange& change);
  // InodeOwner::commit for the change of a call. `absorbed_sequence` is a result of absorb_dirty_writes.
  Task<Status> commit_change(InodeChange change, LockedInode& inode,
                             storage::LogPosition absorbed_sequence = 0);

  NodeContext context_;
  InodeCache& inodes_;
  InodeOwner& owner_;
  Flusher& flusher_;
  MetadataReader& metadata_;
  SizeNotifier& notifier_;
  ChangeAdmission& admission_;
};

}  // namespace gyrefs::fs
