#pragma once

#include "fs/client/change_admission.h"
#include "fs/client/metadata_reader.h"
#include "fs/metanode/inode_owner.h"

namespace gyrefs::fs {

// Stores the size and the times of `changes` in `record`. Starts no generation.
void apply_size_and_times(proto::Inode& record, const AttributeChanges& changes, FileTime now);

// Changes attributes, the size included, and extended attributes, by becoming the inode's metanode. It leaves
// a call that only sets the times of a regular file to the current time to the TimeUpdater of the metanode.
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
  // Returns true if the file has become shorter. `version_space` is the reservation that the call holds.
  Task<Result<bool>> commit_attributes(InodeId id, AttributeChanges changes, Credentials caller,
                                       GrowthReservation* version_space = nullptr);
  // Fails with kConflict, and changes nothing, if the call would change more than the times.
  Task<Status> try_to_update_times(InodeId id, const AttributeChanges& changes, const Credentials& caller);
  // One attempt of commit_attributes, and one of set_extended_attribute. With `requires_new_size`, it fails
  // with kConflict, and changes nothing, if the file already has the size of `changes`.
  Task<Result<bool>> try_commit_attributes(InodeId id, const AttributeChanges& changes,
                                           const Credentials& caller, GrowthReservation& growth,
                                           bool requires_new_size);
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
