#pragma once

#include "storage/object_blocks.h"
#include "storage/partition_selector.h"
#include "storage/recovery_log.h"

namespace gyrefs::storage {

// The contents of an object in memory, and their checkpoints. Used by its owner and by replay.
class ObjectState {
 public:
  ObjectState(ObjectContext& context, ObjectId id, ObjectRoot root);

  ObjectId get_id() const { return id_; }
  bool exists() const { return exists_; }
  uint32_t get_loss_count() const { return loss_count_; }
  bool is_removed() const { return is_removed_; }
  const std::string& get_header() const { return header_; }
  Tree& get_tree() { return tree_; }
  const PartitionSelector& get_partitions() const { return partitions_; }
  uint64_t get_change_counter() const { return change_counter_; }
  uint64_t get_stored_change_counter() const { return stored_change_counter_; }
  bool is_dirty() const { return stored_change_counter_ != change_counter_; }

  const LostKeys& get_lost_keys() const { return lost_keys_; }
  Task<> drop_unreadable_pages();
  // A checkpoint has dropped pages for deferred operations since the last call of drop_unreadable_pages. The
  // holder of the object's lock may not know of the lost keys.
  bool has_deferred_loss() const { return has_deferred_loss_; }
  // Records that the changes before `change_counter` are lost, so that it is the next one.
  void skip_lost_changes(uint64_t change_counter);

  // Fails with EINVAL if one of `operations` would change a removed object.
  Status validate_change(std::span<const Operation> operations) const;
  // Applies a valid change whose paths are pinned (see Tree::apply), and increments the change counter.
  void apply_change(std::span<const Operation> operations, const PinnedPages& pins);

  // Like apply_change, but leaves the puts and erases to write_checkpoint, which applies them in steps that
  // each need little more than PartitionSelector::get_step_size() bytes. Until then the tree must not be
  // used.
  void defer_change(std::span<const Operation> operations);
  bool has_deferred_operations() const { return !deferred_operations_.empty(); }

  // Stores the state as of the start of the Task, or deletes the blocks of a removed object. Writes nothing
  // before `position` is durable in `log` (optional). One call at a time. After a cancellation the state is
  // unusable.
  Task<> write_checkpoint(RecoveryLog* log = nullptr, LogPosition position = 0);

  bool has_garbage() const { return !garbage_.pages.is_empty() || !garbage_.overflow_pages.is_empty(); }
  // Deletes the garbage of the stored root block, which must not have a successor in doubt. May overlap with
  // anything, including a later owner.
  Task<> erase_garbage();

 private:
  void apply_header_operations(std::span<const Operation> operations);
  // Leaves the pages of the last step to the caller, and returns their reservation.
  Task<block::MetadataReservation> apply_deferred_operations();
  // Writes the changed pages and a root block with `change_counter`, once `position` is durable in `log`.
  Task<> write_snapshot(uint64_t change_counter, RecoveryLog* log, LogPosition position);
  Task<> write_root(const ObjectRoot& root);

  ObjectContext& context_;
  ObjectId id_;
  bool exists_;
  bool is_removed_;
  std::string header_;
  Tree tree_;
  PartitionSelector partitions_;
  uint64_t change_counter_;
  // Encoded as in the log.
  std::string deferred_operations_;
  LostKeys lost_keys_;
  bool has_deferred_loss_ = false;
  uint32_t loss_count_;

  // Of the stored root block.
  block::Version stored_version_;
  uint64_t stored_change_counter_;
  // The part of its garbage that is not known to be deleted.
  Garbage garbage_;
  PageNumber stored_next_page_number_;
};

}  // namespace gyrefs::storage
