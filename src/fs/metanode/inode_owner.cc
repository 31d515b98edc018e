#include "fs/metanode/inode_owner.h"

#include <sys/stat.h>

#include "base/invariant.h"
#include "fs/quota/charge.h"
#include "fs/snapshot/version_writer.h"

namespace gyrefs::fs {
namespace {

proto::Inode make_root_record(WallTime time) {
  proto::Inode record;
  record.set_mode(S_IFDIR | 0755);
  record.set_link_count(2);
  record.set_parent(kRootInode);
  record.set_is_usage_complete(true);
  record.set_access_time(time);
  record_modification(record, {.wall_time = time});
  return record;
}

Task<Result<LockedInode>> require_live(LockedInode inode) {
  if (inode.is_live()) co_return inode;
  co_await InodeOwner::unlock_durably(inode);
  co_return make_error(ESTALE);
}

}  // namespace

Task<Result<LockedInode>> InodeOwner::lock(InodeId id) {
  if (!is_inode_id(id)) co_return make_error(ESTALE);
  std::optional<token::TokenPin> role_pin =
      context_.tokens.try_pin({id, token::TokenKind::kMetanode}, token::TokenMode::kWrite);
  if (!role_pin) co_return make_error(ClusterError::kNotMetanode);
  LockedInode inode{.cached = inodes_.get(id), .role_pin = *std::move(role_pin)};
  CO_RETURN_IF_ERROR(co_await open(inode));
  CO_RETURN_IF_ERROR(co_await lock_consistent(inode));
  co_return inode;
}

Task<Result<LockedInode>> InodeOwner::lock_live(InodeId id) {
  CO_ASSIGN_OR_RETURN(LockedInode inode, co_await lock(id));
  co_return co_await require_live(std::move(inode));
}

Task<Result<LockedInodes>> InodeOwner::take_over(std::set<InodeId> ids, InodeId new_id, InodeId served_id) {
  if (!std::ranges::all_of(ids, is_inode_id)) co_return make_error(ESTALE);
  co_await wait_for_log_space();
  LockedInodes locked;
  // No other node knows the new id, so its token is outside the acquisition order.
  LockedInode created;
  if (new_id != 0) {
    created.cached = inodes_.get(new_id);
    created.role_pin =
        co_await context_.tokens.acquire({new_id, token::TokenKind::kMetanode}, token::TokenMode::kWrite);
  }
  for (const InodeId id : ids) {
    LockedInode& inode = locked[id];
    inode.cached = inodes_.get(id);
    inode.attribute_pin =
        co_await context_.tokens.acquire({id, token::TokenKind::kAttributes}, token::TokenMode::kWrite);
    inode.cached->attributes = {};
  }
  for (auto& [id, inode] : locked) {
    if (id == served_id && has_ceded_role(id)) co_return make_error(ClusterError::kNotMetanode);
    inode.role_pin =
        co_await context_.tokens.acquire({id, token::TokenKind::kMetanode}, token::TokenMode::kWrite);
    inode.cached->metanode = context_.membership.get_incarnation();
    CO_RETURN_IF_ERROR(co_await open(inode));
    // This may wait for log space, which needs every object unlocked. The attribute pin keeps it consistent.
    CO_RETURN_IF_ERROR(co_await lock_consistent(inode));
    inode.lock.reset();
  }
  for (auto& [id, inode] : locked) {
    CO_RETURN_IF_ERROR(co_await lock_object(inode));
    if (!inode.object->get_lost_keys().empty())
      co_return make_error(EIO, "the salvage of an inode has failed");
  }
  if (new_id != 0) {
    Slot& slot = slots_[new_id];
    // An earlier attempt of the creation may have opened it.
    if (slot.object == nullptr) slot.object = objects_.open_new(new_id);
    created.object = slot.object;
    created.activity = &slot.activity;
    created.snapshots.epoch = context_.membership.get_view().snapshots.epoch;
    // No node has had the inode open, so there is nothing to rebuild.
    created.get_size_state()->generation = 0;
    created.cached->metanode = context_.membership.get_incarnation();
    created.lock = co_await created.object->lock();
    locked[new_id] = std::move(created);
  }
  co_return locked;
}

Task<Result<LockedInode>> InodeOwner::take_over_live(InodeId id) {
  CO_ASSIGN_OR_RETURN(LockedInodes locked, co_await take_over({id}));
  co_return co_await require_live(std::move(locked.at(id)));
}

Task<Result<LockedInode>> InodeOwner::acquire_role(InodeId id) {
  const InodeReference cached = inodes_.get(id);
  const token::TokenPin role_pin =
      co_await context_.tokens.acquire({id, token::TokenKind::kMetanode}, token::TokenMode::kWrite);
  cached->metanode = context_.membership.get_incarnation();
  co_return co_await lock(id);
}

bool InodeOwner::has_ceded_role(InodeId id) const {
  const InodeReference cached = inodes_.find(id);
  return cached != nullptr && cached->is_role_offered &&
         !context_.tokens.try_pin({id, token::TokenKind::kMetanode}, token::TokenMode::kWrite);
}

InodeActivity* InodeOwner::find_activity(InodeId id) {
  const auto slot = slots_.find(id);
  return slot == slots_.end() ? nullptr : &slot->second.activity;
}

Task<Status> InodeOwner::apply(InodeChange change) {
  for (const auto& [id, inode] : change.updated_inodes) {
    GYREFS_CHECK_INVARIANT(
        I9, !context_.tokens.get_held_range({id, token::TokenKind::kMetanode}, token::TokenMode::kWrite, 0)
                 .is_empty());
    if (!change.changes_only_versions) preserve_header(*inode, change);
    update_charge(inode->object->get_header(), inode->record, change.transaction.get_usage_changes());
    std::string header = serialize_inode(inode->record);
    // A creation has reserved the first header together with its name.
    const size_t old_size = inode->object->exists() ? inode->object->get_header().size() : header.size();
    if (change.kind != ChangeKind::kRemoval && header.size() > old_size)
      change.growth[id] += header.size() - old_size;
    change.transaction.set_header(*inode->object, std::move(header));
  }
  CO_RETURN_IF_ERROR(admit_growth(change));
  for (const auto& [id, inode] : change.updated_inodes)
    inode->activity->last_change = context_.runtime.get_time();
  if (change.version_count > 0) context_.metrics.get_counter("stored_version_count") += change.version_count;
  for (const InodeId id : change.cleanup_inodes) {
    change.transaction.request_cleanup(id);
    schedule_cleanup_(id);
  }
  co_return co_await objects_.apply(std::move(change.transaction));
}

Task<> InodeOwner::unlock_durably(LockedInode& inode) {
  inode.lock.reset();
  return inode.object->wait_until_durable();
}

Task<Status> InodeOwner::commit(InodeChange change, LockedInode& inode) {
  const Status status = co_await apply(std::move(change));
  co_await unlock_durably(inode);
  co_return status;
}

Task<> InodeOwner::close(InodeId id) {
  if (const InodeReference inode = inodes_.find(id)) inode->metanode = kNoIncarnation;
  truncations_.erase(id);
  const auto slot = slots_.extract(id);
  if (slot.empty() || slot.mapped().object == nullptr) co_return;
  co_await objects_.close(slot.mapped().object);
  context_.count_event("metanode_handoff_count");
}

Task<Status> InodeOwner::open(LockedInode& inode) {
  Slot& slot = slots_[inode.get_id()];
  if (slot.object == nullptr) {
    const Mutex::Permit open_lock = co_await slot.open_mutex.acquire();
    if (slot.object == nullptr) {
      CO_ASSIGN_OR_RETURN(slot.object, co_await objects_.open(inode.get_id()));
      inode.cached->is_role_offered = false;
    }
  }
  inode.object = slot.object;
  inode.activity = &slot.activity;
  co_return Status();
}

Task<Status> InodeOwner::lock_object(LockedInode& inode) {
  inode.lock = co_await inode.object->lock();
  inode.locked_position = inode.object->get_last_position();
  CO_ASSIGN_OR_RETURN(inode.record, parse_inode(inode.object->exists() ? inode.object->get_header() : ""));
  // The previous metanode may have had a newer view.
  const cluster::ClusterView& view = context_.membership.get_view();
  if (view.epoch < get_snapshot_epoch(inode.record) && GYREFS_GUARD(snapshot_epoch_wait))
    co_await context_.membership.wait_for_epoch(get_snapshot_epoch(inode.record));
  inode.snapshots = SnapshotCoverage::select_for_inode(view.snapshots, inode.record);
  inode.max_step_bytes = context_.blocks.is_congested() ? context_.blocks.get_step_size() : kInfinity;
  inode.activity->is_regular_file = S_ISREG(inode.record.mode());
  co_return Status();
}

// Locks the inode, after salvaging it, and creating it if it is the root of a new file system.
Task<Status> InodeOwner::lock_consistent(LockedInode& inode) {
  while (true) {
    const bool is_header_valid = (co_await lock_object(inode)).ok();
    InodeChange change{.kind = ChangeKind::kCommitted};
    if (!is_header_valid || !inode.object->get_lost_keys().empty() ||
        (inode.object->has_unreadable_page() && inode.object->exists())) {
      co_await add_salvage(inode, change);
    } else if (inode.get_id() == kRootInode && !inode.object->exists()) {
      inode.record = make_root_record(context_.runtime.get_wall_time());
      change.update(inode);
    } else {
      if (inode.record.is_salvaged() && !is_retained(inode.record)) start_damage_report(inode.get_id());
      co_return Status();
    }
    CO_RETURN_IF_ERROR(co_await apply(std::move(change)));
    inode.lock.reset();
    co_await context_.runtime.yield();
    co_await wait_for_log_space();
  }
}

}  // namespace gyrefs::fs
