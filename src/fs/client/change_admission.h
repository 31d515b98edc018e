#pragma once

#include <functional>
#include <span>

#include "fs/client/metadata_reader.h"
#include "fs/client/size_notifier.h"

namespace gyrefs::fs {

struct LockedInode;

// One call that is about to change an inode.
struct PendingChange {
  // Null for a call of this node, which has the deadline of the calling coroutine.
  const proto::RequestLease* lease = nullptr;
  Incarnation sender = kNoIncarnation;
  CheckedMode checked_mode = std::nullopt;
  // The result of the admission. The change must not take effect after an error:
  // - EIO or kRequestExpired: the call of this node or of `sender` has failed (I14).
  // - kUnreachable: `sender` has not answered, so its call may still be in progress.
  // - kConflict: the inode has set-id bits that `checked_mode` lacks.
  Status status = Status();
  // RequestLeases::is_call_late on the node of the call.
  bool is_late = false;
};

// The conditions that a call must pass before it changes an inode. It first reserves space, without a pin or
// lock (I6). It is then admitted while it holds the pins and locks that order the change, and keeps every
// observer waiting from then until the change is durable (I14). See docs/internals/timeouts.md.
class ChangeAdmission {
 public:
  using LockFunction = std::function<Task<Result<LockedInode>>()>;

  ChangeAdmission(const NodeContext& context, MetadataReader& metadata, SizeNotifier& notifier)
      : context_(context), metadata_(metadata), notifier_(notifier) {}

  // As the methods of MetadataAdmission.
  Task<Result<block::MetadataReservation>> reserve_for_write(block::MetadataUse use, InodeId inode,
                                                             uint64_t byte_count,
                                                             space::PreallocationCheck check = {});
  Task<Result<block::MetadataReservation>> reserve_for_entries(InodeId inode, uint64_t byte_count,
                                                               InodeId new_inode = 0,
                                                               uint64_t target_size = 0);

  // For a change that goes into this node's write log. The caller holds its write pin, and makes the record
  // dirty before its next suspension, or calls this again.
  Task<Status> admit_write(InodeReference inode, CheckedMode checked_mode = std::nullopt);
  // For a change that the metanode applies to the locked `inode`, and that cannot extend a file. Returns
  // PendingChange::status.
  Task<Status> admit_change(const LockedInode& inode, PendingChange change = {});
  // The same for several `changes`, which get their results. Their senders are asked concurrently.
  Task<> admit_changes(const LockedInode& inode, std::span<PendingChange> changes);
  // The same for `changes` that can extend the file, which get their results. The caller also holds the write
  // pin. If a call is late, this unlocks `inode` and replaces it by the result of `lock_inode`, which is the
  // only source of an error.
  Task<Status> admit_size_changes(LockedInode& inode, std::span<PendingChange> changes,
                                  LockFunction lock_inode);

 private:
  // Every admission ends with this. `mode` is that of the inode.
  Task<> check_changes(std::span<PendingChange> changes, uint32_t mode);
  Task<> check_lease(PendingChange& change);

  NodeContext context_;
  MetadataReader& metadata_;
  SizeNotifier& notifier_;
};

}  // namespace gyrefs::fs
