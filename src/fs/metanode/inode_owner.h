#pragma once

#include <functional>
#include <map>
#include <set>

#include "fs/client/inode_cache.h"
#include "fs/inode_format.h"
#include "fs/metanode/growth_reservation.h"
#include "fs/metanode/role_policy.h"
#include "fs/metanode/size_state.h"
#include "fs/snapshot/snapshot_coverage.h"
#include "storage/object_store.h"

namespace gyrefs::fs {

// Volatile observations about an inode of which this node is the metanode.
struct InodeActivity {
  TimePoint last_change = TimePoint::min();
  bool is_regular_file = false;
  RolePolicy role_policy;
  // Created on demand.
  std::shared_ptr<SizeState> size_state;
};

// Exclusive access to an inode of which this node is the metanode. The role cannot move while it exists.
struct LockedInode {
  InodeId get_id() const { return cached->id; }
  Attributes get_attributes() const { return make_attributes(get_id(), record); }
  bool is_live() const { return object->exists() && !record.is_deleted(); }
  bool is_in_snapshot() const { return record.has_versions() || snapshots.covers_live_entry(record.birth()); }
  bool is_space_short() const { return max_step_bytes != kInfinity; }
  // Returns true once the state at the time of the lock is durable.
  bool is_locked_state_durable() const { return object->is_durable(locked_position); }
  const std::shared_ptr<SizeState>& get_size_state() const {
    if (activity->size_state == nullptr) activity->size_state = std::make_shared<SizeState>();
    return activity->size_state;
  }

  // Returns the value of `key`, or nullopt.
  template <typename Message>
  Task<Result<std::optional<Message>>> get(std::string key) const {
    CO_ASSIGN_OR_RETURN(const auto value, co_await object->get(std::move(key)));
    if (!value) co_return std::optional<Message>();
    CO_ASSIGN_OR_RETURN(Message message, parse_stored<Message>(*value));
    co_return std::optional(std::move(message));
  }

  InodeReference cached;
  // Only after InodeOwner::take_over.
  token::TokenPin attribute_pin;
  token::TokenPin role_pin;
  storage::Object* object = nullptr;
  InodeActivity* activity = nullptr;
  Mutex::Permit lock{nullptr, {}};
  // The header. InodeChange::update stores it.
  proto::Inode record;
  // The log position of the last change before the lock was taken.
  storage::LogPosition locked_position = 0;
  // Fixed while the inode is locked.
  SnapshotCoverage snapshots;
  // While a metadata area is congested, the most bytes that one step of a removal may log.
  uint64_t max_step_bytes = kInfinity;
};

using LockedInodes = std::map<InodeId, LockedInode>;

// Decides whether InodeOwner::apply can refuse a change for lack of metadata space.
enum class ChangeKind : uint8_t {
  // Its versions and the growth of its headers need space.
  kRefusable,
  // A truncation of few bytes. Without versions, only an overfull area refuses it.
  kTruncation,
  // It removes more than it adds to the headers, so only its versions need space.
  kRemoval,
  // A flush or a replay. Only an overfull area can refuse it, and its sender then repeats it.
  kWriteBatch,
  // It belongs to a call that has reserved its space and can no longer fail, or no call can skip it.
  kCommitted,
};

// One atomic change of locked inodes.
struct InodeChange {
  // Stores the inode's record as it is at the commit.
  void update(LockedInode& inode) { updated_inodes[inode.get_id()] = &inode; }

  ChangeKind kind = ChangeKind::kRefusable;
  // Without one, the change can grow until MetadataAdmission::is_exhausted.
  GrowthReservation* reservation = nullptr;
  // The versions with their registrations. InodeOwner::apply adds the growth of the headers.
  ObjectGrowth growth;
  storage::Transaction transaction;
  std::map<InodeId, LockedInode*> updated_inodes;
  // Inodes that the change leaves with pending frees, or without a link.
  std::set<InodeId> cleanup_inodes;
  uint64_t version_count = 0;
  // Set by overwrite_block_map, unless it stores only holes.
  bool adds_mappings = false;
  // The headers change in no field that a snapshot shows, so they need no versions.
  bool changes_only_versions = false;
};

// The inodes of which this node is the metanode.
class InodeOwner {
 public:
  // `schedule_cleanup` is called for each of InodeChange::cleanup_inodes, while that inode is locked.
  InodeOwner(const NodeContext& context, InodeCache& inodes, storage::ObjectStore& objects,
             std::function<void(InodeId)> schedule_cleanup)
      : context_(context),
        inodes_(inodes),
        objects_(objects),
        schedule_cleanup_(std::move(schedule_cleanup)),
        tasks_(context.tasks) {}

  // Fails with kNotMetanode if this node is not the metanode. Waits for no token. The inode may be deleted.
  Task<Result<LockedInode>> lock(InodeId id);
  // Like lock, but fails with ESTALE if the inode is deleted.
  Task<Result<LockedInode>> lock_live(InodeId id);
  // Like lock_live, once no entry of a truncation remains within `length` bytes after the size.
  Task<Result<LockedInode>> lock_for_append(InodeId id, uint64_t length);
  // Revokes the cached attributes of `ids` everywhere, becomes their metanode, and locks them. They may be
  // deleted. With `new_id`, also locks that unused id, which has no object yet. Fails with
  // kNotMetanode if has_ceded_role(`served_id`).
  Task<Result<LockedInodes>> take_over(std::set<InodeId> ids, InodeId new_id = 0, InodeId served_id = 0);
  // Takes over one inode, and fails with ESTALE if it is deleted.
  Task<Result<LockedInode>> take_over_live(InodeId id);
  // Becomes the metanode and locks the inode, without revoking any other token.
  Task<Result<LockedInode>> acquire_role(InodeId id);
  // Returns true if the role has left this node after an offer. Work that was queued must not take it back.
  bool has_ceded_role(InodeId id) const;
  // Returns null unless this node has locked the inode since it became its metanode.
  InodeActivity* find_activity(InodeId id);

  // Called without a lock, before a change.
  Task<> wait_for_log_space() { return objects_.wait_for_space(); }
  // Applies `change` in memory. The inodes stay locked. Fails with ENOSPC, and changes nothing, if the growth
  // of the change is not admitted (I11). LockedInode::record is then unusable.
  Task<Status> apply(InodeChange change);
  // Unlocks `inode`, and waits until what was read from it or applied to it is durable (I4).
  static Task<> unlock_durably(LockedInode& inode);
  // Applies `change` to `inode` alone, and unlocks it durably.
  Task<Status> commit(InodeChange change, LockedInode& inode);

  // Precedes each step of a removal that adds pending frees, which are larger than the mappings that they
  // replace. If space is short and `inode` has pending frees, frees some, unlocks `inode`, and returns true.
  // The caller then locks it again, and repeats this call.
  Task<Result<bool>> free_earlier_steps(LockedInode& inode);
  // Removes some entries of the unfinished truncation of `inode`, or waits briefly for space. Unlocks
  // `inode`.
  Task<Status> run_truncation_step(LockedInode& inode);
  // Runs those steps for a bounded time, while this node is the metanode. The cleaner runs the rest.
  Task<> advance_truncation(InodeId id);
  // Returns the charges of the files whose unfinished truncations have recently run a step here.
  storage::UsageTable get_truncating_charges() const;

  // Damage. Each lock first salvages an inode whose object has lost blocks (docs/internals/damage.md).

  // Fails with EIO if the contents of the regular file `inode` are lost, or a lost log may have changed them.
  Status check_contents(const LockedInode& inode) const;
  // Salvages the inode now, which also removes its malformed entries.
  Task<Status> salvage_inode(InodeId id);
  // Gives a damaged placeholder to an entry of `type` in `directory`, if its inode is lost or has lost its
  // type.
  Task<Status> restore_inode(InodeId id, uint32_t type, InodeId directory);
  // A manager stores each change in its object before it acknowledges it, so the loss of its log makes no
  // file suspect. It is a metanode only briefly, during and after a recovery.
  Task<> checkpoint_if_manager();
  // Awaits make_task(), and repeats it if it has failed on an unreadable page. The next lock drops that page.
  template <typename MakeTask>
  std::invoke_result_t<MakeTask> retry_after_salvage(MakeTask make_task) {
    while (true) {
      const uint64_t unreadable_page_count = objects_.get_unreadable_page_count();
      auto result = co_await make_task();
      if (!has_error(result, EIO) || objects_.get_unreadable_page_count() == unreadable_page_count)
        co_return result;
    }
  }

  // Checkpoints and forgets the inode, before its metanode token is given up (I9).
  Task<> close(InodeId id);

 private:
  struct Slot {
    storage::Object* object = nullptr;
    Mutex open_mutex;
    InodeActivity activity;
  };

  struct TruncationProgress {
    storage::UsageTable charges;
    TimePoint expiry_time;
  };

  void record_truncation_progress(const LockedInode& inode);
  Task<Status> open(LockedInode& inode);
  Task<Status> lock_object(LockedInode& inode);
  Task<Status> lock_consistent(LockedInode& inode);
  Status admit_growth(InodeChange& change) const;
  Task<> add_salvage(LockedInode& inode, InodeChange& change);
  void start_damage_report(InodeId id);

  NodeContext context_;
  InodeCache& inodes_;
  storage::ObjectStore& objects_;
  std::function<void(InodeId)> schedule_cleanup_;
  std::map<InodeId, Slot> slots_;
  std::map<InodeId, TruncationProgress> truncations_;
  // The inodes that are being added to ClusterView::damage.
  std::set<InodeId> reported_ids_;
  TaskGroup tasks_;
};

}  // namespace gyrefs::fs
