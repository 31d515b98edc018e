#include "cluster/view_codec.h"

#include <fmt/format.h>

#include <limits>

#include "base/timeouts.h"

namespace gyrefs::cluster {
namespace {

proto::ClusterDisk encode_disk_state(const DiskState& state) {
  proto::ClusterDisk message;
  message.set_is_up(state.is_up());
  message.set_boot_id(state.boot_id);
  message.set_is_slow(state.health == DiskHealth::kSlow);
  message.set_is_hung(state.health == DiskHealth::kHung);
  message.set_is_long_outage(state.is_long_outage);
  message.set_needs_rebuild(state.needs_rebuild);
  message.set_write_counter(state.write_counter);
  message.set_content_id(state.content_id);
  message.set_is_outage_planned(state.is_outage_planned);
  return message;
}

DiskState decode_disk_state(const proto::ClusterDisk& message) {
  DiskHealth health = message.is_hung() ? DiskHealth::kHung : DiskHealth::kDown;
  if (message.is_up()) health = message.is_slow() ? DiskHealth::kSlow : DiskHealth::kHealthy;
  return {health,
          message.boot_id(),
          message.is_long_outage(),
          message.needs_rebuild(),
          message.write_counter(),
          message.content_id(),
          message.is_outage_planned()};
}

proto::ClusterSnapshots encode_snapshots(const SnapshotList& snapshots) {
  proto::ClusterSnapshots message;
  message.set_epoch(snapshots.epoch);
  message.mutable_deleted_request_ids()->Add(snapshots.deleted_request_ids.begin(),
                                             snapshots.deleted_request_ids.end());
  for (const Snapshot& snapshot : snapshots.entries) {
    proto::ClusterSnapshots::Entry& entry = *message.add_entries();
    entry.set_id(snapshot.id);
    entry.set_name(snapshot.name);
    entry.set_directory(snapshot.directory);
    entry.set_state(static_cast<uint32_t>(snapshot.state));
    entry.set_creation_time(snapshot.creation_time);
    entry.set_request_id(snapshot.request_id);
    entry.set_sibling_deletion_time(snapshot.sibling_deletion_time);
  }
  return message;
}

Result<SnapshotList> decode_snapshots(const proto::ClusterSnapshots& message) {
  SnapshotList snapshots{.epoch = message.epoch()};
  snapshots.deleted_request_ids.assign(message.deleted_request_ids().begin(),
                                       message.deleted_request_ids().end());
  for (const proto::ClusterSnapshots::Entry& entry : message.entries()) {
    if (entry.state() >= kSnapshotStateNames.size())
      return make_error(EINVAL, fmt::format("snapshot state {} is out of range", entry.state()));
    snapshots.entries.push_back({entry.id(), entry.name(), entry.directory(),
                                 static_cast<SnapshotState>(entry.state()), entry.creation_time(),
                                 entry.request_id(), entry.sibling_deletion_time()});
  }
  return snapshots;
}

}  // namespace

proto::ClusterMember encode_member(Incarnation incarnation, const Member& member) {
  proto::ClusterMember message;
  message.set_incarnation(incarnation);
  message.set_name(member.name);
  message.set_role(static_cast<uint32_t>(member.role));
  message.set_host(member.address.host);
  message.set_port(member.address.port);
  message.set_state(static_cast<uint32_t>(member.state));
  message.set_join_id(member.join_id);
  message.set_session_id(member.session_id);
  message.set_expulsion_timeout(member.expulsion_timeout.count());
  if (member.expulsion_time) message.set_expulsion_time(member.expulsion_time->count());
  message.set_invalidation_time(member.invalidation_time.duration.count());
  message.set_invalidation_time_version(member.invalidation_time.version);
  if (member.lock_filter) message.set_lock_filter(*member.lock_filter);
  return message;
}

Result<Member> decode_member(const proto::ClusterMember& message) {
  if (message.name().size() > kMaxMemberNameLength || message.host().size() > kMaxMemberNameLength) {
    return make_error(EINVAL, fmt::format("member name or host exceeds {} bytes", kMaxMemberNameLength));
  }
  if (message.role() > static_cast<uint32_t>(MemberRole::kManager) ||
      message.state() > static_cast<uint32_t>(MemberState::kRecovered) ||
      message.port() > std::numeric_limits<uint16_t>::max()) {
    return make_error(EINVAL, fmt::format("member role {}, state {} or port {} is out of range",
                                          message.role(), message.state(), message.port()));
  }
  return Member{
      message.name(),
      static_cast<MemberRole>(message.role()),
      Address{message.host(), static_cast<uint16_t>(message.port())},
      static_cast<MemberState>(message.state()),
      message.join_id(),
      message.session_id(),
      Duration(message.expulsion_timeout()),
      message.has_expulsion_time() ? std::optional(Duration(message.expulsion_time())) : std::nullopt,
      {std::clamp(Duration(message.invalidation_time()), Duration::zero(), kMaxInvalidationTime),
       message.invalidation_time_version()},
      message.has_lock_filter() ? std::optional(message.lock_filter()) : std::nullopt};
}

proto::ClusterDamage encode_damage_report(const DamageReport& damage) {
  proto::ClusterDamage message;
  message.mutable_damaged_objects()->Add(damage.damaged_objects.begin(), damage.damaged_objects.end());
  message.mutable_damaged_logs()->Add(damage.damaged_logs.begin(), damage.damaged_logs.end());
  message.set_suspect_epoch(damage.suspect_epoch);
  message.mutable_suspect_inodes()->Add(damage.suspect_inodes.begin(), damage.suspect_inodes.end());
  message.set_are_all_inodes_suspect(damage.are_all_inodes_suspect);
  message.set_are_directories_suspect(damage.are_directories_suspect);
  message.set_needs_repair(damage.needs_repair);
  return message;
}

DamageReport decode_damage_report(const proto::ClusterDamage& message) {
  return {.damaged_objects = {message.damaged_objects().begin(), message.damaged_objects().end()},
          .damaged_logs = {message.damaged_logs().begin(), message.damaged_logs().end()},
          .suspect_epoch = message.suspect_epoch(),
          .suspect_inodes = {message.suspect_inodes().begin(), message.suspect_inodes().end()},
          .are_all_inodes_suspect = message.are_all_inodes_suspect(),
          .needs_repair = message.needs_repair(),
          .are_directories_suspect = message.are_directories_suspect()};
}

proto::ClusterViewDelta encode_view_delta(const ClusterView& base, const ClusterView& view) {
  proto::ClusterViewDelta delta;
  delta.set_base_epoch(base.epoch);
  delta.set_epoch(view.epoch);
  delta.set_leader(view.leader);
  delta.set_has_quotas(view.has_quotas);
  delta.set_lapse_clock(view.lapse_clock.count());
  delta.set_next_incarnation(view.next_incarnation);
  for (const auto& [incarnation, member] : view.members) {
    const auto previous = base.members.find(incarnation);
    if (previous == base.members.end() || previous->second != member) {
      *delta.add_changed_members() = encode_member(incarnation, member);
    }
  }
  for (const auto& [incarnation, member] : base.members) {
    if (!view.members.contains(incarnation)) delta.add_removed_members(incarnation);
  }
  if (view.token_shards != base.token_shards) {
    for (const TokenShard& shard : view.token_shards) {
      proto::ClusterTokenShard& message = *delta.add_token_shards();
      message.set_server(shard.server);
      message.set_epoch(shard.epoch);
    }
  }
  if (view.disks.size() != base.disks.size()) {
    for (const DiskState& disk : view.disks) *delta.add_disks() = encode_disk_state(disk);
  } else {
    for (DiskId disk = 0; disk < view.disks.size(); ++disk) {
      if (view.disks[disk] == base.disks[disk]) continue;
      DiskState advanced_state = base.disks[disk];
      advanced_state.write_counter = view.disks[disk].write_counter;
      if (view.disks[disk] == advanced_state) {
        delta.add_advanced_disks(disk);
        delta.add_write_counters(advanced_state.write_counter);
        continue;
      }
      proto::ClusterViewDelta::ChangedDisk& change = *delta.add_changed_disks();
      change.set_disk(disk);
      *change.mutable_state() = encode_disk_state(view.disks[disk]);
    }
  }
  if (view.disk_table != base.disk_table) *delta.mutable_disk_table() = encode_disk_table(view.disk_table);
  if (view.damage != base.damage) *delta.mutable_damage() = encode_damage_report(view.damage);
  if (view.stamp != base.stamp) *delta.mutable_stamp() = block::encode_stamp(view.stamp);
  if (view.snapshots != base.snapshots) *delta.mutable_snapshots() = encode_snapshots(view.snapshots);
  return delta;
}

Status apply_view_delta(const proto::ClusterViewDelta& delta, ClusterView& view) {
  const bool is_complete = delta.base_epoch() == 0;
  if ((!is_complete && delta.base_epoch() != view.epoch) || delta.epoch() <= view.epoch) {
    return make_error(EINVAL, fmt::format("view delta from epoch {} to {} does not apply to epoch {}",
                                          delta.base_epoch(), delta.epoch(), view.epoch));
  }
  std::vector<std::pair<Incarnation, Member>> changed_members;
  for (const proto::ClusterMember& message : delta.changed_members()) {
    if (message.incarnation() == kNoIncarnation || message.incarnation() >= delta.next_incarnation()) {
      return make_error(EINVAL, fmt::format("member incarnation {} is out of range", message.incarnation()));
    }
    ASSIGN_OR_RETURN(Member member, decode_member(message));
    changed_members.emplace_back(message.incarnation(), std::move(member));
  }
  ASSIGN_OR_RETURN(SnapshotList snapshots, decode_snapshots(delta.snapshots()));
  ASSIGN_OR_RETURN(DiskTable disk_table, decode_disk_table(delta.disk_table()));
  const size_t entry_count = (delta.has_disk_table() ? disk_table : view.disk_table).entries.size();
  if (entry_count > (delta.disks().empty() ? view.disks.size() : delta.disks_size())) {
    return make_error(EINVAL, fmt::format("the view lacks the states of some of its {} disks", entry_count));
  }
  for (const auto& change : delta.changed_disks()) {
    if (change.disk() >= view.disks.size())
      return make_error(EINVAL, fmt::format("changed disk {} is out of range", change.disk()));
  }
  if (delta.advanced_disks_size() != delta.write_counters_size() ||
      std::ranges::any_of(delta.advanced_disks(), [&](DiskId disk) { return disk >= view.disks.size(); })) {
    return make_error(EINVAL, "advanced_disks has a disk that is out of range, or not one for each counter");
  }

  if (delta.has_disk_table()) view.disk_table = std::move(disk_table);
  if (is_complete) view.members.clear();
  if (is_complete || delta.has_damage()) view.damage = decode_damage_report(delta.damage());
  if (is_complete || delta.has_stamp()) view.stamp = block::decode_stamp(delta.stamp());
  if (is_complete || delta.has_snapshots()) view.snapshots = std::move(snapshots);
  view.epoch = delta.epoch();
  view.leader = delta.leader();
  view.has_quotas = delta.has_quotas();
  view.lapse_clock = Duration(delta.lapse_clock());
  view.next_incarnation = delta.next_incarnation();
  for (auto& [incarnation, member] : changed_members) {
    view.members.insert_or_assign(view.members.end(), incarnation, std::move(member));
  }
  for (const Incarnation incarnation : delta.removed_members()) view.members.erase(incarnation);
  if (!delta.token_shards().empty()) view.token_shards.clear();
  for (const auto& shard : delta.token_shards()) view.token_shards.push_back({shard.server(), shard.epoch()});
  for (const auto& change : delta.changed_disks())
    view.disks[change.disk()] = decode_disk_state(change.state());
  for (int index = 0; index < delta.advanced_disks_size(); ++index)
    view.disks[delta.advanced_disks(index)].write_counter = delta.write_counters(index);
  if (!delta.disks().empty()) view.disks.clear();
  for (const auto& disk : delta.disks()) view.disks.push_back(decode_disk_state(disk));
  return absl::OkStatus();
}

proto::ClusterViewDelta encode_view(const ClusterView& view) { return encode_view_delta({}, view); }

Result<ClusterView> decode_view(const proto::ClusterViewDelta& message) {
  ClusterView view;
  RETURN_IF_ERROR(apply_view_delta(message, view));
  return view;
}

}  // namespace gyrefs::cluster
