// The handling of damaged inodes by an InodeOwner.
#include <sys/stat.h>

#include "cluster/damage_reporting.h"
#include "fs/inode_salvage.h"
#include "fs/metanode/inode_owner.h"

namespace gyrefs::fs {
namespace {

// Fails with EIO if a page is unreadable.
Task<Result<SalvagePlan>> plan_salvage(storage::Object& object) {
  constexpr size_t kScanEntryCount = 4096;
  std::optional<proto::Inode> record;
  if (auto parsed = parse_inode(object.get_header()); parsed.ok() && object.exists())
    record = *std::move(parsed);
  SalvagePlanner planner(object.get_id(), std::move(record), object.get_lost_keys());
  const std::string end_key(storage::Object::kMaxKeySize + 1, '\xff');
  for (std::string begin_key;;) {
    CO_ASSIGN_OR_RETURN(const auto entries, co_await object.scan(begin_key, end_key, kScanEntryCount));
    for (const storage::ObjectEntry& entry : entries) planner.add_entry(entry.key, entry.value);
    if (entries.size() < kScanEntryCount) co_return std::move(planner).finish_plan();
    begin_key = entries.back().key + '\0';
  }
}

// The nodes that have the file open may have seen any earlier generation, and accept only a higher one.
void start_new_generation(proto::Inode& record, WallTime now) {
  record.set_generation(std::max<uint64_t>(record.generation() + 1, now));
  if (record.change_time() == 0) record_modification(record, {.wall_time = now});
}

}  // namespace

Status InodeOwner::check_contents(const LockedInode& inode) const {
  if (!S_ISREG(inode.record.mode())) return {};
  if (inode.record.is_damaged()) return make_error(EIO, fmt::format("inode {} is damaged", inode.get_id()));
  if (!context_.membership.get_view().damage.is_suspect(inode.get_id(), inode.record.content_epoch()))
    return {};
  return make_error(EIO, fmt::format("a lost log may have changed inode {}", inode.get_id()));
}

Task<> InodeOwner::checkpoint_if_manager() {
  const cluster::Member* self =
      context_.membership.get_view().find_active_member(context_.membership.get_incarnation());
  if (self != nullptr && self->role == cluster::MemberRole::kManager) co_await objects_.checkpoint_all();
}

Task<Status> InodeOwner::salvage_inode(InodeId id) {
  if (!context_.tokens.try_pin({id, token::TokenKind::kMetanode}, token::TokenMode::kWrite))
    CO_RETURN_IF_ERROR(co_await take_over({id}));
  CO_ASSIGN_OR_RETURN(LockedInode inode, co_await lock(id));
  if (!inode.object->exists()) co_return Status();
  InodeChange change{.kind = ChangeKind::kCommitted};
  co_await add_salvage(inode, change);
  co_return co_await commit(std::move(change), inode);
}

Task<Status> InodeOwner::restore_inode(InodeId id, uint32_t type, InodeId directory) {
  CO_ASSIGN_OR_RETURN(LockedInodes locked, co_await take_over({id}));
  LockedInode& inode = locked.at(id);
  proto::Inode& record = inode.record;
  const bool has_lost_type =
      S_ISDIR(type) && S_ISREG(record.mode()) && record.is_damaged() && record.size() == 0;
  if (inode.object->exists() && !has_lost_type) co_return Status();
  context_.logger.error("inode {} is lost, and is replaced by a damaged placeholder", id);
  record = make_placeholder_record(type);
  if (S_ISDIR(type)) record.set_parent(directory);
  start_new_generation(record, context_.runtime.get_wall_time());
  InodeChange change{.kind = ChangeKind::kCommitted};
  change.update(inode);
  co_return co_await commit(std::move(change), inode);
}

Task<> InodeOwner::add_salvage(LockedInode& inode, InodeChange& change) {
  storage::Object& object = *inode.object;
  Result<SalvagePlan> plan;
  while (!plan.ok()) {
    co_await object.drop_unreadable_pages();
    plan = co_await plan_salvage(object);
  }
  context_.count_event("salvaged_inode_count");
  context_.logger.error("inode {} is salvaged: {} lost key ranges, {} lost byte ranges, {} inconsistencies",
                        inode.get_id(), object.get_lost_keys().size(), plan->lost_ranges.size(),
                        plan->problems.size());
  inode.record = std::move(plan->record);
  if (inode.record.is_damaged()) start_new_generation(inode.record, context_.runtime.get_wall_time());
  const cluster::SnapshotList& snapshots = context_.membership.get_view().snapshots;
  if (plan->has_lost_snapshot_entries)
    inode.record.set_snapshot_loss_epoch(std::max(snapshots.epoch, get_snapshot_epoch(inode.record)));
  inode.snapshots = SnapshotCoverage::select_for_inode(snapshots, inode.record);
  if (inode.record.has_versions()) change.cleanup_inodes.insert(inode.get_id());
  if (plan->has_lost_senders)
    inode.record.set_sender_loss_limit(context_.membership.get_view().next_incarnation);
  for (const auto& [key, value] : plan->changed_entries)
    value ? change.transaction.put(object, key, *value) : change.transaction.erase(object, key);
  change.transaction.clear_lost_keys(object);
  change.update(inode);
}

void InodeOwner::start_damage_report(InodeId id) {
  const std::set<ObjectId>& known_ids = context_.membership.get_view().damage.damaged_objects;
  if (known_ids.contains(id) || known_ids.size() >= cluster::DamageReport::kMaxDamagedObjectCount ||
      !reported_ids_.insert(id).second) {
    return;
  }
  tasks_.spawn([](InodeOwner& self, InodeId damaged_id) -> Task<> {
    const cluster::DamageReport damage{.damaged_objects = {damaged_id}};
    co_await cluster::update_damage_report(self.context_.runtime, self.context_.membership, damage);
    self.reported_ids_.erase(damaged_id);
  }(*this, id));
}

}  // namespace gyrefs::fs
