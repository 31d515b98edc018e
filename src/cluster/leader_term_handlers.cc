// The request handlers of a LeaderTerm. Each starts while is_serving() is true.

#include <fmt/format.h>

#include "cluster/leader_term.h"
#include "cluster/view_codec.h"

namespace gyrefs {

TimePoint LeaderTerm::get_poll_deadline(int64_t max_wait_time) const {
  return environment_.runtime.get_time() +
         std::clamp(Duration(max_wait_time), Duration::zero(), timing_.node.renewal_interval);
}

Task<Result<proto::JoinClusterReply>> LeaderTerm::handle(const proto::JoinClusterRequest& request) {
  CO_ASSIGN_OR_RETURN(const Member member, decode_member(request.member()));
  while (is_serving()) {
    const Incarnation incarnation = find_joined_member(view_, member.join_id);
    if (incarnation != kNoIncarnation) {
      proto::JoinClusterReply reply;
      reply.set_incarnation(incarnation);
      *reply.mutable_view() = encode_view(view_);
      co_return reply;
    }
    CO_RETURN_IF_ERROR(joins_.add_join(view_, member));
    work_added_.notify_all();
    co_await changed_.wait();
  }
  co_return make_not_leader_error();
}

Duration LeaderTerm::accept_renewal(const proto::RenewMemberLeaseRequest& request) {
  const Incarnation incarnation = request.incarnation();
  if (request.has_given_up_lease()) {
    expel_member(incarnation, request.is_leaving() ? kLeaveReason : "it has given up its lease", false);
    if (request.is_leaving() && incarnation == candidate_.server.get_incarnation()) is_resigning_ = true;
    return {};
  }
  const Duration duration = leases_.renew_member(incarnation, request.view_epoch(), lease_end_);
  for (const Incarnation peer : request.unreachable_peers()) arbiter_.report_unreachable(incarnation, peer);
  for (const Incarnation peer : request.stalled_peers()) arbiter_.report_stalled(incarnation, peer);
  if (leases_.is_fencing()) work_added_.notify_all();
  return duration;
}

void LeaderTerm::add_deltas(Epoch base_epoch, proto::RenewMemberLeaseReply& reply) const {
  if (base_epoch >= view_.epoch) return;
  const auto first = std::ranges::lower_bound(deltas_, base_epoch, {}, &proto::ClusterViewDelta::base_epoch);
  if (first == deltas_.end() || first->base_epoch() != base_epoch) {
    environment_.count_event("probe_complete_view_sent");
    *reply.add_deltas() = encode_view(view_);
    return;
  }
  for (auto delta = first; delta != deltas_.end(); ++delta) *reply.add_deltas() = *delta;
}

Task<Result<proto::RenewMemberLeaseReply>> LeaderTerm::handle(const proto::RenewMemberLeaseRequest& request) {
  const auto is_active = [&] {
    const Member* member = view_.find_active_member(request.incarnation());
    return member != nullptr && member->join_id == request.join_id();
  };
  const auto must_give_up_lease = [&] { return leases_.is_expulsion_pending(request.incarnation()); };
  const auto has_news = [&] {
    if (!is_active()) return true;
    return !request.has_given_up_lease() && (view_.epoch > request.view_epoch() || must_give_up_lease());
  };
  proto::RenewMemberLeaseReply reply;
  if (is_active()) reply.set_lease_duration(accept_renewal(request).count());

  const TimePoint deadline =
      request.has_given_up_lease() ? TimePoint::max() : get_poll_deadline(request.max_wait_time());
  while (!has_news()) {
    if (outcome_) co_return make_not_leader_error();
    if (!co_await changed_.wait_until(deadline)) break;
  }
  add_deltas(request.view_epoch(), reply);
  reply.set_must_give_up_lease(must_give_up_lease());
  reply.set_is_expelled(!is_active());
  co_return reply;
}

Task<Result<proto::RenewDiskLeaseReply>> LeaderTerm::handle(const proto::RenewDiskLeaseRequest& request) {
  if (request.disk() >= view_.disks.size()) {
    co_return make_error(EINVAL, fmt::format("disk {} is not in the configuration", request.disk()));
  }
  proto::RenewDiskLeaseReply reply;
  reply.set_lease_duration(
      leases_.renew_disk(request.disk(), request.boot_id(), request.fence_epoch()).count());
  if (leases_.is_fencing() || view_.disks[request.disk()] != DiskState{true, request.boot_id()}) {
    work_added_.notify_all();
  }
  const TimePoint deadline = get_poll_deadline(request.max_wait_time());
  while (request.fence_epoch() >= leases_.get_fence_epoch()) {
    if (outcome_) co_return make_not_leader_error();
    if (!co_await changed_.wait_until(deadline)) co_return reply;
  }
  proto::RenewDiskLeaseReply::Fence& fence = *reply.mutable_fence();
  fence.set_epoch(view_.epoch);
  fence.set_next_incarnation(view_.next_incarnation);
  for (const auto& [incarnation, lease] : leases_.get_members()) fence.add_active(incarnation);
  co_return reply;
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
  }
  co_return reply;
}

Task<Result<proto::ExpelMemberReply>> LeaderTerm::handle(const proto::ExpelMemberRequest& request) {
  expel_member(request.incarnation(), "an administrator has requested it");
  while (view_.find_active_member(request.incarnation()) != nullptr) {
    if (outcome_) co_return make_not_leader_error();
    co_await changed_.wait();
  }
  co_return proto::ExpelMemberReply();
}

}  // namespace gyrefs
