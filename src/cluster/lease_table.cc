#include "cluster/lease_table.h"

#include <algorithm>
#include <limits>
#include <set>

#include "base/invariant.h"

namespace gyrefs::cluster {
namespace {

// An InvalidationTime with this version belongs to a member whose lease has ended, and which no term renews.
// Its duration is the rest of the wait.
constexpr uint64_t kExpiredLeaseVersion = std::numeric_limits<uint64_t>::max();
// A change of the leader repeats at most this much of that wait.
constexpr Duration kRemainingTimeCommitInterval = 1s;
constexpr const char* kExpiryReason = "its lease has expired";

}  // namespace

TimePoint MemberLease::get_invalidation_end() const {
  // A member gives up its lease only after the invalidation.
  if (end == TimePoint::min() || !GYREFS_GUARD(invalidation_wait)) return end;
  return end + add_drift_margin(invalidation_time.duration);
}

LeaseTable::LeaseTable(const Environment& environment, const ClusterView& view, bool is_takeover)
    : environment_(environment),
      timing_(environment.config),
      is_takeover_(is_takeover),
      fence_epoch_(std::max<Epoch>(view.epoch, 1)),
      completed_fence_epoch_(view.epoch),
      disks_(environment, view.disks) {
  const TimePoint now = environment_.runtime.get_time();
  const TimePoint latest_end =
      is_takeover ? now + add_drift_margin(get_max_lease_excess(timing_)) : TimePoint::max();
  disk_leases_.resize(disks_.get_states().size(),
                      {.end = std::min(latest_end, now + add_drift_margin(timing_.disk.duration))});
  for (DiskId disk = 0; disk < view.disks.size(); ++disk) {
    const DiskState& state = view.disks[disk];
    if (state.is_up()) missing_disks_.insert(disk);
    // No term renews the lease of a removed disk.
    if (state.is_long_outage && state.health == DiskHealth::kDown &&
        view.disk_table.entries.at(disk).phase == DiskPhase::kRemoved)
      disk_leases_[disk].end = TimePoint::min();
  }
  for (const auto& [incarnation, member] : view.members) {
    if (member.state == MemberState::kActive) add_member(incarnation, view, 0);
    if (member.state == MemberState::kExpelled) fences_[incarnation] = {view.epoch, now};
  }
  for (auto& [incarnation, lease] : members_) lease.end = std::min(lease.end, latest_end);
}

void LeaseTable::add_member(Incarnation incarnation, const ClusterView& view, Epoch acknowledged_epoch) {
  const Member& member = view.members.at(incarnation);
  const bool is_manager = member.role == MemberRole::kManager;
  if (is_manager) {
    for (auto& [older_incarnation, older] : members_) {
      if (older.role == MemberRole::kManager && view.members.at(older_incarnation).name == member.name) {
        older.is_superseded = true;
      }
    }
  }
  MemberLease& lease = members_[incarnation];
  lease.role = member.role;
  lease.invalidation_time = lease.requested_invalidation_time = member.invalidation_time;
  lease.acknowledged_epoch = acknowledged_epoch;
  lease.end = environment_.runtime.get_time() +
              add_drift_margin((is_manager ? timing_.leader : timing_.node).duration);
  if (member.invalidation_time.version == kExpiredLeaseVersion) {
    lease.end = environment_.runtime.get_time();
    lease.expulsion_reason = kExpiryReason;
    lease.disk_fence_epoch = view.epoch;
  }
}

bool LeaseTable::is_renewing(Incarnation incarnation) const {
  const auto entry = members_.find(incarnation);
  return entry != members_.end() && entry->second.has_renewed && entry->second.expulsion_reason.empty() &&
         entry->second.silence < timing_.silence_threshold;
}

std::vector<Incarnation> LeaseTable::list_silent_members() const {
  std::vector<Incarnation> members;
  for (const auto& [incarnation, lease] : members_) {
    if (lease.silence >= timing_.node.renewal_interval * 5 / 2) members.push_back(incarnation);
  }
  return members;
}

bool LeaseTable::is_expulsion_pending(Incarnation incarnation) const {
  const auto entry = members_.find(incarnation);
  return entry != members_.end() && !entry->second.expulsion_reason.empty();
}

bool LeaseTable::is_isolated(Incarnation local_member,
                             const std::function<bool(Incarnation)>& is_failing) const {
  const Config& config = environment_.config;
  if (config.managers.size() < 2) return false;
  const auto is_silent = [&](const LeaseState& lease) {
    return lease.silence >= get_isolation_timeout(timing_);
  };
  std::map<MemberRole, size_t> silent_counts;
  std::map<MemberRole, size_t> renewing_counts;
  for (const auto& [incarnation, lease] : members_) {
    if (incarnation != local_member && lease.has_renewed && !(is_silent(lease) && is_failing(incarnation)))
      ++(is_silent(lease) ? silent_counts : renewing_counts)[lease.role];
  }
  if (renewing_counts.empty() && silent_counts.contains(MemberRole::kManager) &&
      silent_counts[MemberRole::kManager] + silent_counts[MemberRole::kNode] >= 2) {
    return true;
  }
  std::set<std::string_view> silent_groups;
  for (size_t disk = 0; disk < disk_leases_.size(); ++disk) {
    const DiskEntry& entry = environment_.disk_directory.get_table().entries.at(disk);
    const bool is_renewal_expected =
        disk_leases_[disk].has_renewed ||
        (missing_disks_.contains(disk) && !renewing_counts.contains(MemberRole::kManager));
    if (entry.has_address() && is_renewal_expected && is_silent(disk_leases_[disk]))
      silent_groups.insert(entry.failure_group);
  }
  return silent_counts[MemberRole::kNode] > std::max<size_t>(renewing_counts[MemberRole::kNode], 1) ||
         silent_groups.size() > config.fault_tolerance;
}

void LeaseTable::record_renewal(LeaseState& lease) {
  if (lease.has_renewed) max_renewal_interval_ = std::max(max_renewal_interval_, lease.silence);
  lease.silence = {};
  lease.has_renewed = true;
}

Duration LeaseTable::limit_grant(Duration duration, TimePoint leader_lease_end) const {
  if (!GYREFS_GUARD(lease_excess)) return duration;
  return std::min(duration,
                  leader_lease_end - environment_.runtime.get_time() + get_max_lease_excess(timing_));
}

Duration LeaseTable::renew_member(Incarnation incarnation, Epoch view_epoch, TimePoint leader_lease_end) {
  const auto entry = members_.find(incarnation);
  if (entry == members_.end()) return {};
  MemberLease& lease = entry->second;
  // A member that advances its epoch receives the replies, so its next renewal acknowledges the current
  // fences. During a series of expulsions, one with a long round trip never has the newest fence_epoch_.
  const bool has_advanced_epoch = lease.acknowledged_epoch != 0 && view_epoch > lease.acknowledged_epoch &&
                                  GYREFS_GUARD(renewal_epoch_progress);
  lease.acknowledged_epoch = std::max(lease.acknowledged_epoch, view_epoch);
  const bool is_blocking_fence = view_epoch < fence_epoch_ && !has_advanced_epoch;
  if ((GYREFS_GUARD(renewal_fence_epoch) && is_blocking_fence) || !lease.expulsion_reason.empty()) return {};
  const TimePoint now = environment_.runtime.get_time();
  const bool is_bounded = lease.role == MemberRole::kManager;
  const Duration duration =
      is_bounded ? leader_lease_end - now : limit_grant(timing_.node.duration, leader_lease_end);
  lease.end = std::max(lease.end, now + add_drift_margin(duration));
  record_renewal(lease);
  return duration;
}

void LeaseTable::record_program_version(Incarnation incarnation, const std::string& version) {
  if (const auto entry = members_.find(incarnation); entry != members_.end())
    entry->second.program_version = version;
}

bool LeaseTable::request_invalidation_time(Incarnation incarnation, InvalidationTime time) {
  const auto entry = members_.find(incarnation);
  if (entry == members_.end() || time.version <= entry->second.requested_invalidation_time.version)
    return false;
  entry->second.requested_invalidation_time = {
      std::clamp(time.duration, Duration::zero(), kMaxInvalidationTime), time.version};
  return true;
}

bool LeaseTable::is_waiting_for_invalidation() const {
  const TimePoint now = environment_.runtime.get_time();
  return std::ranges::any_of(members_, [now](const auto& entry) {
    return now >= entry.second.end && now < entry.second.get_invalidation_end();
  });
}

Duration LeaseTable::renew_disk(DiskId disk, const DiskReport& report, Epoch fence_epoch,
                                TimePoint leader_lease_end) {
  LeaseState& lease = disk_leases_.at(disk);
  missing_disks_.erase(disk);
  lease.acknowledged_epoch = std::max(lease.acknowledged_epoch, fence_epoch);
  const bool is_granted = !GYREFS_GUARD(disk_renewal_fence_epoch) || fence_epoch >= fence_epoch_;
  disks_.record_report(disk, report, is_granted);
  if (!is_granted) return {};
  GYREFS_CHECK_INVARIANT(I2, fence_epoch >= completed_fence_epoch_);
  const Duration duration = limit_grant(timing_.disk.duration, leader_lease_end);
  lease.end = std::max(lease.end, environment_.runtime.get_time() + add_drift_margin(duration));
  record_renewal(lease);
  return duration;
}

void LeaseTable::request_expulsion(Incarnation incarnation, std::string reason, bool has_lease) {
  const auto entry = members_.find(incarnation);
  if (entry == members_.end()) return;
  MemberLease& lease = entry->second;
  if (lease.expulsion_reason.empty()) lease.expulsion_reason = std::move(reason);
  if (!has_lease || !GYREFS_GUARD(expulsion_wait)) lease.end = TimePoint::min();
}

bool LeaseTable::have_most_nodes_renewed() const {
  int64_t majority = 0;
  for (const auto& [incarnation, lease] : members_) {
    if (lease.role == MemberRole::kNode) majority += lease.has_renewed ? 1 : -1;
  }
  return majority > 0;
}

void LeaseTable::advance_renewal_ages(Duration elapsed) {
  const TimePoint now = environment_.runtime.get_time();
  // The nodes were then waiting for this term. After an outage, each needs its own time to connect again.
  if (is_takeover_ && term_age_ < 2 * timing_.node.renewal_interval && have_most_nodes_renewed())
    first_renewal_timeout_ = get_max_lease_excess(timing_);
  term_age_ += elapsed;
  for (auto& [incarnation, lease] : members_) {
    lease.silence += elapsed;
    if (now < lease.end) continue;
    if (lease.is_superseded) request_expulsion(incarnation, "its process has joined again");
    if (lease.silence >= (lease.has_renewed ? timing_.node.duration : first_renewal_timeout_))
      request_expulsion(incarnation, kExpiryReason);
  }
  for (LeaseState& lease : disk_leases_) lease.silence += elapsed;
  disks_.advance_time(elapsed, members_.size());
}

bool LeaseTable::is_ready_for_expulsion(const MemberLease& lease) const {
  return !lease.expulsion_reason.empty() && environment_.runtime.get_time() >= lease.get_invalidation_end();
}

std::optional<InvalidationTime> LeaseTable::find_new_invalidation_time(const MemberLease& lease,
                                                                       InvalidationTime committed) const {
  if (lease.has_uncommitted_invalidation_time()) return lease.requested_invalidation_time;
  const TimePoint now = environment_.runtime.get_time();
  if (lease.expulsion_reason.empty() || now < lease.end || is_ready_for_expulsion(lease) ||
      !GYREFS_GUARD(remaining_invalidation_time))
    return std::nullopt;
  const Duration remaining_time =
      std::max(lease.invalidation_time.duration - subtract_drift_margin(now - lease.end), Duration::zero());
  if (committed.version == kExpiredLeaseVersion &&
      committed.duration < remaining_time + kRemainingTimeCommitInterval)
    return std::nullopt;
  return InvalidationTime{remaining_time, kExpiredLeaseVersion};
}

Epoch LeaseTable::get_enforced_epoch() const {
  const TimePoint now = environment_.runtime.get_time();
  Epoch epoch = std::numeric_limits<Epoch>::max();
  if (!GYREFS_GUARD(fence_wait)) return epoch;
  for (const LeaseState& lease : disk_leases_) {
    if (now < lease.end) epoch = std::min(epoch, lease.acknowledged_epoch);
  }
  const Epoch disk_epoch = epoch;
  for (const auto& [incarnation, lease] : members_) {
    // Such a member may accept the request of a fenced one, but can neither store its effect nor answer it.
    const bool is_exempt = lease.disk_fence_epoch != 0 && lease.disk_fence_epoch <= disk_epoch &&
                           GYREFS_GUARD(fence_beside_silent_member);
    if (!is_exempt) epoch = std::min(epoch, lease.acknowledged_epoch);
  }
  return epoch;
}

bool LeaseTable::has_pending_changes(const ClusterView& view) const {
  if (view.disks != disks_.get_states()) return true;
  const Epoch enforced_epoch = fences_.empty() ? 0 : get_enforced_epoch();
  return std::ranges::any_of(fences_,
                             [&](const auto& entry) { return entry.second.epoch <= enforced_epoch; }) ||
         std::ranges::any_of(members_, [&](const auto& entry) {
           return is_ready_for_expulsion(entry.second) ||
                  find_new_invalidation_time(entry.second, view.members.at(entry.first).invalidation_time);
         });
}

void LeaseTable::update_view(ClusterView& view) const {
  const Epoch enforced_epoch = get_enforced_epoch();
  for (const auto& [incarnation, fence] : fences_) {
    if (fence.epoch <= enforced_epoch) view.members.at(incarnation).state = MemberState::kFenced;
  }
  for (const auto& [incarnation, lease] : members_) {
    Member& member = view.members.at(incarnation);
    if (is_ready_for_expulsion(lease)) member.state = MemberState::kExpelled;
    member.invalidation_time =
        find_new_invalidation_time(lease, member.invalidation_time).value_or(member.invalidation_time);
  }
  disks_.update_view(view);
}

void LeaseTable::record_commit(const ClusterView& view) {
  disks_.set_disk_count(view.disks.size());
  disk_leases_.resize(view.disks.size(), {.end = TimePoint::min()});
  const TimePoint now = environment_.runtime.get_time();
  for (const auto& [incarnation, member] : view.members) {
    const auto lease = members_.find(incarnation);
    if (member.state == MemberState::kActive) {
      // A new member starts with this view or a later one.
      if (lease == members_.end()) {
        add_member(incarnation, view, view.epoch);
      } else if (member.invalidation_time.version != kExpiredLeaseVersion) {
        lease->second.invalidation_time = member.invalidation_time;
      } else if (lease->second.disk_fence_epoch == 0) {
        lease->second.disk_fence_epoch = fence_epoch_ = view.epoch;
      }
    } else if (lease != members_.end()) {
      const TimePoint lease_end = lease->second.end;
      GYREFS_CHECK_INVARIANT(
          I7, lease_end == TimePoint::min() || now >= lease_end + lease->second.invalidation_time.duration);
      const bool is_forced = lease->second.expulsion_reason != kLeaveReason;
      environment_.logger.log(is_forced ? spdlog::level::warn : spdlog::level::info,
                              "{} {} (incarnation {}) in epoch {}: {}",
                              member.is_lapsed() ? "recorded a lapse of" : "expelled", member.name,
                              incarnation, view.epoch, lease->second.expulsion_reason);
      environment_.count_event("committed_expulsion_count");
      if (is_forced)
        environment_.count_event(member.is_lapsed() ? "committed_lapse_count" : "forced_expulsion_count");
      expulsion_times_[incarnation] = now;
      members_.erase(lease);
      fences_[incarnation] = {view.epoch, now};
      fence_epoch_ = view.epoch;
    } else if (member.state != MemberState::kExpelled && fences_.contains(incarnation)) {
      const Fence fence = fences_.extract(incarnation).mapped();
      completed_fence_epoch_ = std::max(completed_fence_epoch_, fence.epoch);
      const Duration duration = now - fence.start_time;
      environment_.logger.info("fenced {} (incarnation {}) in {} ms", member.name, incarnation,
                               duration / 1ms);
      environment_.metrics.get_histogram("fence_latency").record(duration);
    } else if (member.state == MemberState::kRecovered && expulsion_times_.contains(incarnation)) {
      const Duration duration = now - expulsion_times_.extract(incarnation).mapped();
      environment_.logger.info("recovered {} (incarnation {}) {} ms after its expulsion", member.name,
                               incarnation, duration / 1ms);
      environment_.metrics.get_histogram("recovery_latency").record(duration);
    }
  }
}

}  // namespace gyrefs::cluster
