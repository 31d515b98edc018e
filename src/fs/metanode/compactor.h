#pragma once

#include "base/range_set.h"
#include "fs/client/run_packer.h"
#include "fs/client/write_log.h"
#include "fs/metanode/inode_owner.h"
#include "proto/role.pb.h"

namespace gyrefs::fs {

// Moves the inline data that this metanode has stored, such as small appends, to extents that its files
// share. The contents stay the same, so it needs no data token: it replaces only bytes that are unchanged.
class Compactor {
 public:
  Compactor(const NodeContext& context, InodeCache& inodes, InodeOwner& owner, WriteLog& log,
            RunPacker& packer)
      : context_(context),
        inodes_(inodes),
        owner_(owner),
        log_(log),
        packer_(packer),
        tasks_(context.tasks) {}

  // `mappings` are being stored in the block map of the inode.
  void observe_mappings(InodeId id, const std::vector<Mapping>& mappings);
  // Continues the work of a former metanode.
  void adopt_backlog(const proto::AdoptBacklogRequest& request);
  // Delays the caller, which holds no pin, while the backlog is at its limit and compaction is in progress.
  Task<> wait_for_capacity();
  // For a handover: moves the whole backlog, as far as there is space, and then stops for good.
  Task<> drain_backlog();

  // Adds the extent mappings, which are in ascending order, to the change of the locked inode.
  using ExtentEditor = std::function<Task<Status>(LockedInode&, InodeChange&, std::vector<Mapping>)>;
  // For fsck. Writes the ascending inline `runs` to extents, and commits the change of `edit` to `id`.
  // Returns false, and changes nothing, if there is no space for the extents.
  Task<Result<bool>> store_runs(InodeId id, std::vector<Mapping> runs, ExtentEditor edit);

  bool is_idle() const { return tasks_.is_empty(); }

 private:
  // One inode's part of a step.
  struct Job {
    InodeId id = 0;
    std::vector<Range> ranges;
    std::vector<Mapping> runs;
    // The bytes of `ranges` that have not returned to the backlog.
    uint64_t removed_size = 0;
    RangeSet preallocated_ranges{};
    uint64_t header_version_size = 0;
  };

  uint64_t get_step_size() const;
  void update_backlog(InodeId id, Range range, bool is_inline);
  void start_compaction_if_due();
  Task<> run_compaction();
  // Returns false if it has not reduced the backlog.
  Task<bool> run_step();
  std::vector<Job> take_jobs();
  Task<Result<LockedInode>> lock_inode(const Job& job);
  Task<Status> load_runs(Job& job);
  Task<Result<block::MetadataReservation>> reserve_metadata(const Job& job,
                                                            const std::vector<Mapping>& packed,
                                                            uint64_t record_size);
  Task<Status> move_runs(Job& job);
  // Logs the extents of `packed`, and awaits `commit` with the sequence of that record. If that fails, it has
  // changed nothing, and the extents are freed.
  Task<Status> log_extents(InodeId id, const std::vector<Mapping>& packed,
                           std::function<Task<Status>(uint64_t)> commit);
  // Adds to `change` that it applies the record `sequence` of log_extents.
  Task<Status> record_compaction(LockedInode& inode, InodeChange& change, uint64_t sequence);
  Task<Status> replace_runs(const Job& job, const std::vector<Mapping>& packed, uint64_t sequence);

  NodeContext context_;
  InodeCache& inodes_;
  InodeOwner& owner_;
  WriteLog& log_;
  RunPacker& packer_;
  // A superset of the inline ranges that are worth moving, with its total length and range count.
  std::map<InodeId, RangeSet> backlog_;
  uint64_t backlog_size_ = 0;
  uint64_t backlog_range_count_ = 0;
  // The next step begins at this inode, so that a busy file does not starve the others.
  InodeId next_id_ = 0;
  bool has_new_data_ = false;
  // The last step has not reduced the backlog, because there is no space.
  bool is_blocked_ = false;
  bool is_draining_ = false;
  // Limited by a handover, which other nodes' writes must not prolong.
  uint64_t remaining_step_count_ = kInfinity;
  Condition backlog_filled_;
  Condition step_finished_;
  TaskGroup tasks_;
};

}  // namespace gyrefs::fs
