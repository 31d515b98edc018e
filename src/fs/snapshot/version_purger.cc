#include "fs/snapshot/version_purger.h"

#include "fs/metanode/block_map.h"
#include "fs/snapshot/version_format.h"

namespace gyrefs::fs {
namespace {

constexpr size_t kPurgeStepCount = 512;

// One pass over the versions of an inode. It judges all of them by one view, and removes the header versions
// last, so an uncovered version always leaves an uncovered header version for the next pass to find.
class PurgePass {
 public:
  PurgePass(const NodeContext& context, InodeOwner& owner, InodeId id)
      : context_(context), owner_(owner), id_(id) {}

  Task<Status> run() {
    CO_ASSIGN_OR_RETURN(const bool is_needed, co_await begin_pass());
    if (!is_needed) co_return Status();
    CO_RETURN_IF_ERROR(co_await purge_range(make_key(KeyPrefix::kVersion), headers_begin_));
    CO_RETURN_IF_ERROR(co_await purge_block_map());
    CO_RETURN_IF_ERROR(co_await purge_range(headers_end_, make_end_key(KeyPrefix::kVersion)));
    CO_RETURN_IF_ERROR(co_await purge_range(headers_begin_, headers_end_));
    co_return co_await finish_pass();
  }

 private:
  // Returns false if no version can be uncovered.
  Task<Result<bool>> begin_pass() {
    CO_ASSIGN_OR_RETURN(const LockedInode inode, co_await owner_.lock(id_));
    if (!inode.record.has_versions()) co_return false;
    coverage_ = inode.snapshots;
    CO_ASSIGN_OR_RETURN(const auto entries,
                        co_await inode.object->scan(headers_begin_, headers_end_, SIZE_MAX));
    // A salvage may have lost header versions.
    bool is_needed = inode.record.snapshot_loss_epoch() != 0 || entries.empty();
    is_needed |= inode.record.is_truncating() && inode.record.is_deleted();
    for (const storage::ObjectEntry& entry : entries) {
      CO_ASSIGN_OR_RETURN(const Version header, parse_version(entry.key, entry.value));
      is_needed |= !coverage_.covers_version(header.birth, header.death);
    }
    co_return is_needed;
  }

  Task<Result<LockedInode>> lock_for_step() {
    while (true) {
      co_await owner_.wait_for_log_space();
      CO_ASSIGN_OR_RETURN(LockedInode inode, co_await owner_.lock(id_));
      CO_ASSIGN_OR_RETURN(const bool has_freed, co_await owner_.free_earlier_steps(inode));
      if (!has_freed) co_return inode;
    }
  }

  // Without any snapshot, the inode loses all versions, and the cleaner frees its whole block map.
  Task<Status> purge_block_map() {
    for (uint64_t offset = 0; offset != kInfinity; co_await context_.runtime.yield()) {
      CO_ASSIGN_OR_RETURN(LockedInode inode, co_await lock_for_step());
      if (!is_retained(inode.record) || coverage_.ids.empty()) break;
      InodeChange change;
      CO_ASSIGN_OR_RETURN(offset, co_await remove_uncovered_mappings(inode, change, offset));
      CO_RETURN_IF_ERROR(co_await apply_purge(inode, std::move(change)));
    }
    co_return Status();
  }

  Task<Status> purge_range(std::string begin, std::string end) {
    for (;; co_await context_.runtime.yield()) {
      CO_ASSIGN_OR_RETURN(LockedInode inode, co_await lock_for_step());
      if (!inode.record.has_versions()) co_return Status();
      CO_ASSIGN_OR_RETURN(const auto entries, co_await inode.object->scan(begin, end, kPurgeStepCount));
      InodeChange change;
      std::vector<Mapping> mappings;
      uint64_t purged_count = 0;
      for (const storage::ObjectEntry& entry : entries) {
        CO_ASSIGN_OR_RETURN(const Version version, parse_version(entry.key, entry.value));
        if (coverage_.covers_version(version.birth, version.death)) continue;
        change.transaction.erase(*inode.object, entry.key);
        if (version.is_mapping()) mappings.push_back(version.get_mapping());
        ++purged_count;
      }
      add_pending_frees(inode, change, mappings);
      if (purged_count > 0) CO_RETURN_IF_ERROR(co_await apply_purge(inode, std::move(change)));
      context_.metrics.get_counter("purged_version_count") += purged_count;
      if (entries.size() < kPurgeStepCount) co_return Status();
      begin = entries.back().key + '\0';
    }
  }

  Task<Status> finish_pass() {
    co_await owner_.wait_for_log_space();
    CO_ASSIGN_OR_RETURN(LockedInode inode, co_await owner_.lock(id_));
    if (inode.record.has_versions()) {
      CO_ASSIGN_OR_RETURN(
          const auto entries,
          co_await inode.object->scan(make_key(KeyPrefix::kVersion), make_end_key(KeyPrefix::kVersion), 1));
      inode.record.set_has_versions(!entries.empty());
      if (entries.empty()) CO_RETURN_IF_ERROR(co_await apply_purge(inode, {}));
    }
    co_await InodeOwner::unlock_durably(inode);
    co_return Status();
  }

  // The cleaner frees the extents, and removes a deleted inode after its last version.
  Task<Status> apply_purge(LockedInode& inode, InodeChange change) {
    inode.record.set_purge_epoch(std::max(inode.snapshots.epoch, coverage_.epoch));
    change.kind = ChangeKind::kRemoval;
    change.changes_only_versions = true;
    change.update(inode);
    change.cleanup_inodes.insert(id_);
    return owner_.apply(std::move(change));
  }

  const NodeContext& context_;
  InodeOwner& owner_;
  const InodeId id_;
  const std::string headers_begin_ = make_version_prefix(make_key(KeyPrefix::kHeader));
  const std::string headers_end_ = make_version_prefix(make_end_key(KeyPrefix::kHeader));
  SnapshotCoverage coverage_;
};

}  // namespace

Task<Status> purge_versions(const NodeContext& context, InodeOwner& owner, InodeId id) {
  PurgePass pass(context, owner, id);
  co_return co_await pass.run();
}

}  // namespace gyrefs::fs
