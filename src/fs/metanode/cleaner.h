#pragma once

#include "fs/metanode/inode_owner.h"

namespace gyrefs::fs {

// Works off this node's cleanup set: it sees to it that pending frees reach the space manager, and deletes
// unlinked inodes once no node has them open. The set is in the node's log, so recovery inherits the rest.
class Cleaner {
 public:
  Cleaner(const NodeContext& context, InodeCache& inodes, storage::ObjectStore& objects, InodeOwner& owner)
      : context_(context), inodes_(inodes), objects_(objects), owner_(owner), tasks_(context.tasks) {}

  // Called when `id` is being added to the cleanup set.
  void schedule(InodeId id);
  // Durably adds `ids` to the cleanup set.
  Task<> adopt(std::set<InodeId> ids);
  // Attempts every cleanup now, and returns when each is finished or has found its file open.
  Task<> run_now();
  bool is_idle() const { return jobs_.empty(); }
  storage::UsageTable get_truncating_charges() const { return owner_.get_truncating_charges(); }

  // At the metanode: frees the pending extents, and registers and purges versions. Of a deleted inode without
  // versions, frees all, and removes the object.
  Task<Result<proto::DrainFreesReply>> drain_frees(InodeId id);

 private:
  struct Job {
    // The inode was scheduled after the current attempt began.
    bool is_requested = true;
    int failure_count = 0;
    // The value of run_number_ before the last attempt.
    uint64_t served_run_number = 0;
  };

  Task<> run_job(InodeId id);
  Task<Result<bool>> clean_up_inode(InodeId id, bool may_delete);
  Task<Status> delete_inode(InodeId id);
  // Frees the extents of an inode whose deletion is durable.
  Task<Status> free_block_map(InodeId id, KeyPrefix prefix);
  Task<Status> erase_entries(InodeId id, const std::vector<storage::ObjectEntry>& entries);

  NodeContext context_;
  InodeCache& inodes_;
  storage::ObjectStore& objects_;
  InodeOwner& owner_;
  std::map<InodeId, Job> jobs_;
  // Counts the calls of run_now.
  uint64_t run_number_ = 0;
  Condition run_requested_;
  Condition attempt_finished_;
  Semaphore attempt_slots_{64};
  TaskGroup tasks_;
};

}  // namespace gyrefs::fs
