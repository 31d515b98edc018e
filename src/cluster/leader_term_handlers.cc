// The request handlers of a LeaderTerm. Each starts while its ViewCommitter is serving.

#include <fmt/format.h>

#include "cluster/disk_changes.h"
#include "cluster/leader_term.h"
#include "cluster/view_codec.h"

namespace gyrefs::cluster {

TimePoint LeaderTerm::get_poll_deadline(int64_t max_wait_time) const {
  return environment_.runtime.get_time() +
         std::clamp(Duration(max_wait_time), Duration::zero(), timing_.node.renewal_interval);
}

Task<Result<proto::JoinClusterReply>> LeaderTerm::handle(const proto::JoinClusterRequest& request) {
  CO_ASSIGN_OR_RETURN(const Member member, decode_member(request.member()));
  last_request_times_[member.join_id] = serving_duration_;
  proto::JoinClusterReply reply;
  if (find_joined_member(view_, member.join_id) == kNoIncarnation) {
    lapses_.record_join(member);
    reply.set_retry_delay((co_await admission_.get_admission_delay(member)).count());
    reply.set_is_partitioned(admission_.is_partitioned(member));
    reply.set_is_repair_running(is_excluded_by_repair(view_, member));
    if (reply.is_repair_running())
      reply.set_retry_delay(std::max(reply.retry_delay(), timing_.node.renewal_interval.count()));
    if (reply.retry_delay() > 0) co_return reply;
  }
  while (committer_.is_serving()) {
    const Incarnation incarnation = find_joined_member(view_, member.join_id);
    if (incarnation != kNoIncarnation) {
      reply.set_incarnation(incarnation);
      *reply.mutable_view() = encode_view(view_);
      co_return reply;
    }
    // The sender repeats its request, and then gets the delay.
    if (is_excluded_by_repair(view_, member)) co_return reply;
    CO_RETURN_IF_ERROR(joins_.add_join(view_, member));
    committer_.request_commit();
    co_await committer_.get_change_condition().wait();
  }
  co_return make_not_leader_error();
}

Duration LeaderTerm::accept_renewal(const proto::RenewMemberLeaseRequest& request) {
  const Incarnation incarnation = request.incarnation();
  if (request.has_given_up_lease()) {
    expel_member(incarnation, request.is_leaving() ? kLeaveReason : "it has given up its lease", false);
    if (request.is_leaving() && incarnation == candidate_.server.get_incarnation())
      committer_.start_resignation();
    return {};
  }
  if (!view_.stamp.descends_from(block::decode_stamp_id(request.stamp_id())) &&
      GYREFS_GUARD(member_history)) {
    const std::string reason = "it has run on other disks";
    lapses_.end_session(view_.members.at(incarnation).session_id, reason);
    expel_member(incarnation, reason);
    return {};
  }
  const Duration duration =
      leases_.renew_member(incarnation, request.view_epoch(), committer_.get_lease_end());
  lapses_.record_renewal(incarnation);
  if (request.has_has_resumed()) lapses_.finish_resumption(incarnation, request.has_resumed());
  leases_.record_program_version(incarnation, request.program_version());
  for (const Incarnation peer : request.unreachable_peers()) arbiter_.report_unreachable(incarnation, peer);
  leases_.record_problem(incarnation, request.problem());
  if (request.is_waiting_for_kernel()) arbiter_.record_kernel_wait(incarnation);
  for (const Incarnation peer : request.stalled_peers()) arbiter_.report_stalled(incarnation, peer);
  const bool has_new_invalidation_time = leases_.request_invalidation_time(
      incarnation, {Duration(request.invalidation_time()), request.invalidation_time_version()});
  if (leases_.is_fencing() || request.has_has_resumed() || has_new_invalidation_time)
    committer_.request_commit();
  return duration;
}

Task<Result<proto::RenewMemberLeaseReply>> LeaderTerm::handle(const proto::RenewMemberLeaseRequest& request) {
  const auto is_active = [&] {
    const Member* member = view_.find_active_member(request.incarnation());
    return member != nullptr && member->join_id == request.join_id();
  };
  const auto must_give_up_lease = [&] { return leases_.is_expulsion_pending(request.incarnation()); };
  const auto is_reply_due = [&] {
    if (!is_active()) return true;
    return !request.has_given_up_lease() && (view_.epoch > request.view_epoch() || must_give_up_lease());
  };
  last_request_times_[request.join_id()] = serving_duration_;
  proto::RenewMemberLeaseReply reply;
  if (const auto member = view_.members.find(request.incarnation());
      request.is_leaving() && member != view_.members.end() && member->second.join_id == request.join_id())
    lapses_.end_session(member->second.session_id, kLeaveReason);
  if (is_active()) reply.set_lease_duration(accept_renewal(request).count());

  const TimePoint deadline =
      request.has_given_up_lease() ? TimePoint::max() : get_poll_deadline(request.max_wait_time());
  while (!is_reply_due()) {
    if (committer_.has_ended()) co_return make_not_leader_error();
    if (!co_await committer_.get_change_condition().wait_until(deadline)) break;
  }
  committer_.add_deltas(request.view_epoch(), reply);
  reply.set_must_give_up_lease(must_give_up_lease());
  reply.set_is_expelled(!is_active());
  co_return reply;
}

Task<Result<proto::RenewDiskLeaseReply>> LeaderTerm::handle(const proto::RenewDiskLeaseRequest& request) {
  caller_server_names_.insert(request.disk().name());
  const StampId stamp_id = block::decode_stamp_id(request.stamp_id());
  // Such a disk must store nothing of this term. Without a lease it reports its stamp, which gets a verdict.
  if (!view_.stamp.descends_from(stamp_id) && GYREFS_GUARD(renewal_stamp)) co_return make_not_leader_error();
  proto::RenewDiskLeaseReply reply;
  if (request.disk_table_epoch() < view_.disk_table.epoch ||
      request.instance_id() != view_.disk_table.instance_id) {
    *reply.mutable_disk_table() = encode_disk_table(view_.disk_table);
    co_return reply;
  }
  CO_ASSIGN_OR_RETURN(const DiskEntry server, decode_disk_entry(request.disk()));
  CO_ASSIGN_OR_RETURN(const DiskId disk, identify_disk(view_.disk_table, server));
  if (request.stored_fence_epoch() > view_.epoch && GYREFS_GUARD(newer_fence_epoch)) {
    newer_fence_epoch_ = request.stored_fence_epoch();
    committer_.end_commits(ViewCommitter::Outcome::kLeaseLost);
    co_return make_not_leader_error();
  }
  environment_.disk_directory.set_load(
      disk, {std::min(request.cpu_percent() / 100.0, 1.0), {request.write_rate(), request.read_rate()}});
  stamps_.record_acknowledgement(disk, stamp_id.epoch);
  const DiskReport report{request.boot_id(), Duration(request.latency()), request.write_counter()};
  reply.set_lease_duration(
      leases_.renew_disk(disk, report, request.fence_epoch(), committer_.get_lease_end()).count());
  if (leases_.is_fencing() || view_.disks[disk] != leases_.get_disks().get_states()[disk])
    committer_.request_commit();
  // The writers of a disk that is out of service have abandoned their writes.
  if (request.has_pending_writes() && report.latency >= kSlowDiskLatency && view_.disks[disk].is_up())
    arbiter_.record_disk_wait();
  for (const DiskId unavailable : view_.list_unavailable_disks()) reply.add_unavailable_disks(unavailable);
  const TimePoint deadline = get_poll_deadline(request.max_wait_time());
  while (request.fence_epoch() >= std::max(leases_.get_fence_epoch(), view_.stamp.epoch)) {
    if (committer_.has_ended()) co_return make_not_leader_error();
    if (!co_await committer_.get_change_condition().wait_until(deadline)) co_return reply;
    if (request.disk_table_epoch() < view_.disk_table.epoch) co_return reply;
  }
  proto::RenewDiskLeaseReply::Fence& fence = *reply.mutable_fence();
  fence.set_epoch(view_.epoch);
  fence.set_next_incarnation(view_.next_incarnation);
  *fence.mutable_stamp() = block::encode_stamp(view_.stamp);
  for (const auto& [incarnation, lease] : leases_.get_members()) {
    if (lease.disk_fence_epoch == 0 || !GYREFS_GUARD(silent_member_disk_fence)) fence.add_active(incarnation);
  }
  co_return reply;
}

Task<Result<proto::AnnounceDiskStopReply>> LeaderTerm::handle(const proto::AnnounceDiskStopRequest& request) {
  CO_ASSIGN_OR_RETURN(const DiskEntry server, decode_disk_entry(request.disk()));
  const Result<DiskId> disk = identify_disk(view_.disk_table, server);
  if (disk.ok()) leases_.record_planned_stop(*disk);
  // This process may be about to stop with the same machine.
  if (!co_await committer_.commit_change([](ClusterView&) {})) co_return make_not_leader_error();
  co_return proto::AnnounceDiskStopReply();
}

Task<Result<proto::FetchClusterViewReply>> LeaderTerm::handle(const proto::FetchClusterViewRequest&) {
  proto::FetchClusterViewReply reply;
  *reply.mutable_view() = encode_view(view_);
  const TimePoint now = environment_.runtime.get_time();
  for (const auto& [incarnation, lease] : leases_.get_members()) {
    proto::FetchClusterViewReply::Lease& entry = *reply.add_leases();
    entry.set_incarnation(incarnation);
    entry.set_silence(lease.silence.count());
    entry.set_remaining_time((std::max(lease.end, now) - now).count());
    entry.set_expulsion_reason(lease.expulsion_reason);
    entry.set_program_version(lease.program_version);
    entry.set_problem(lease.problem);
  }
  for (DiskId disk = 0; disk < view_.disks.size(); ++disk)
    reply.add_disk_latencies(leases_.get_disks().get_latency(disk).count());
  co_return reply;
}

Task<bool> LeaderTerm::wait_for_expulsion(Incarnation incarnation) {
  while (view_.find_active_member(incarnation) != nullptr) {
    if (committer_.has_ended()) co_return false;
    co_await committer_.get_change_condition().wait();
  }
  co_return true;
}

Task<Result<proto::ExpelMemberReply>> LeaderTerm::handle(const proto::ExpelMemberRequest& request) {
  const std::string reason = "an administrator has requested it";
  // A member from an earlier release has no session id.
  expel_member(request.incarnation(), reason);
  if (!co_await end_session(request.session_id(), reason, kNoIncarnation)) co_return make_not_leader_error();
  if (!co_await wait_for_expulsion(request.incarnation())) co_return make_not_leader_error();
  co_return proto::ExpelMemberReply();
}

Task<Result<proto::ReleaseLeaseReply>> LeaderTerm::handle(const proto::ReleaseLeaseRequest& request) {
  const Incarnation incarnation = request.incarnation();
  if (view_.find_active_member(incarnation) == nullptr && !view_.is_lapsed(incarnation))
    co_return proto::ReleaseLeaseReply();
  const Member& member = view_.members.at(incarnation);
  // A cluster that has been formatted again reuses the incarnation numbers, and may have the same key.
  if (member.join_id == request.join_id() || !GYREFS_GUARD(release_join_id)) {
    environment_.count_event("lease_release_count");
    if (!co_await end_session(member.session_id, "its daemon has exited", incarnation))
      co_return make_not_leader_error();
  }
  co_return proto::ReleaseLeaseReply();
}

size_t LeaderTerm::count_missing_groups() const {
  const DiskTable& table = view_.disk_table;
  std::set<std::string_view> groups;
  for (const DiskId disk : view_.list_unavailable_disks()) {
    // Without replicas, the disk does not delay the start of the space manager, which knows its shards.
    const bool is_rebuilt = view_.disks[disk].needs_rebuild && table.count_replicas(disk) == 0 &&
                            (!candidate_.is_disk_unused || candidate_.is_disk_unused(disk));
    if (!is_rebuilt && table.entries[disk].phase != DiskPhase::kRemoved)
      groups.insert(table.entries[disk].failure_group);
  }
  return groups.size();
}

// LeaseTable::is_isolated covers the nodes and block servers that have reached this term, and then stopped.
Task<Result<proto::ReportWaitingNodesReply>> LeaderTerm::handle(
    const proto::ReportWaitingNodesRequest& request) {
  std::set<uint64_t> missing_ids(request.join_ids().begin(), request.join_ids().end());
  // If only the replies are lost, an open connection still delivers a node's first requests.
  std::erase_if(missing_ids, [this](uint64_t join_id) {
    const auto entry = last_request_times_.find(join_id);
    return entry != last_request_times_.end() &&
           (serving_duration_ - entry->second < get_isolation_timeout(timing_) ||
            !GYREFS_GUARD(waiting_node_request_age));
  });
  size_t renewing_count = 0;
  // Its expulsion would end its job, which costs more than a failover.
  bool has_lapsed_node = false;
  for (const auto& [incarnation, member] : view_.members) {
    has_lapsed_node |=
        member.is_lapsed() && missing_ids.contains(member.join_id) && GYREFS_GUARD(lapse_handover);
    if (member.role == MemberRole::kManager) {
      missing_ids.erase(member.join_id);
    } else if (leases_.is_renewing(incarnation)) {
      ++renewing_count;
    }
  }
  const bool has_missing_disk =
      std::ranges::any_of(request.block_server_names(), [this](const std::string& name) {
        const std::optional<DiskId> disk = view_.disk_table.find_disk(name);
        return disk && view_.disk_table.entries[*disk].has_address() && !caller_server_names_.contains(name);
      });
  if (serving_duration_ >= get_isolation_timeout(timing_) &&
      (has_lapsed_node || missing_ids.size() > std::max<size_t>(renewing_count, 1) ||
       (has_missing_disk && count_missing_groups() > environment_.config.fault_tolerance)))
    request_handover();
  co_return proto::ReportWaitingNodesReply();
}

Task<Result<proto::UpdateDamageReply>> LeaderTerm::handle(const proto::UpdateDamageRequest& request) {
  const bool is_committed = co_await committer_.commit_change([request](ClusterView& view) {
    if (request.replaces_report()) view.damage = {};
    view.damage.merge(decode_damage_report(request.damage()));
  });
  if (!is_committed) co_return make_not_leader_error();
  proto::UpdateDamageReply reply;
  reply.set_epoch(view_.epoch);
  co_return reply;
}

Task<Result<proto::StoreLockFiltersReply>> LeaderTerm::handle(const proto::StoreLockFiltersRequest& request) {
  const bool is_committed = co_await committer_.commit_change([request](ClusterView& view) {
    for (const auto& entry : request.entries()) {
      if (view.is_lapsed(entry.incarnation()))
        view.members.at(entry.incarnation()).lock_filter = entry.lock_filter();
    }
  });
  if (!is_committed) co_return make_not_leader_error();
  proto::StoreLockFiltersReply reply;
  reply.set_epoch(view_.epoch);
  co_return reply;
}

// The process at a disk's previous address may hold a lease, and may have given its vote to this term.
// Returns false if the term ends, or another request gives `disk` an address meanwhile.
Task<bool> LeaderTerm::wait_for_old_disk_leases(DiskId disk) {
  if (!GYREFS_GUARD(disk_replacement_wait)) co_return true;
  const TimePoint deadline = environment_.runtime.get_time() +
                             add_drift_margin(std::max(timing_.disk.duration, timing_.leader.duration));
  while (!committer_.has_ended() && co_await committer_.get_change_condition().wait_until(deadline)) {
    if (view_.disk_table.entries[disk].has_address()) co_return false;
  }
  co_return !committer_.has_ended();
}

Task<Result<proto::ChangeDiskReply>> LeaderTerm::handle(const proto::ChangeDiskRequest& request) {
  proto::ChangeDiskReply reply;
  // A delayed duplicate of a finished request must not undo a later change.
  if (request.view_epoch() != 0 && view_.disk_table.epoch > request.view_epoch()) {
    reply.set_error_code(EAGAIN);
    reply.set_error_message(fmt::format("the disk table has changed since epoch {}", request.view_epoch()));
    co_return reply;
  }
  while (committer_.is_serving()) {
    Result<DiskTable> table = plan_disk_change(environment_.config, view_, request);
    if (!table.ok()) {
      reply.set_error_code(get_error_code(table.status()).get_value());
      reply.set_error_message(std::string(table.status().message()));
    }
    if (!table.ok() || *table == view_.disk_table) co_return reply;
    const std::optional<DiskId> disk = view_.disk_table.find_disk(request.disk().name());
    const bool assigns_address =
        disk && !view_.disk_table.entries[*disk].has_address() && table->entries[*disk].has_address();
    if (assigns_address) {
      if (!co_await wait_for_old_disk_leases(*disk)) continue;
      // Each step of a move changes the table, so the earlier plan may never be current.
      table = plan_disk_change(environment_.config, view_, request);
      if (!table.ok()) continue;
    }
    environment_.logger.info("an administrator changes the disk table entry of {}", request.disk().name());
    co_await commit_disk_table(*table);
  }
  co_return make_not_leader_error();
}

}  // namespace gyrefs::cluster
