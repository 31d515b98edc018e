#include "fs/request_leases.h"

namespace gyrefs::fs {

RequestLeases::Request::Request(RequestLeases& leases, TimePoint deadline)
    : leases_(leases), id_(++leases.last_request_id_), deadline_(deadline) {
  leases_.deadlines_[id_] = deadline;
}

proto::RequestLease RequestLeases::Request::grant_lease(Incarnation metanode) {
  proto::RequestLease lease;
  lease.set_request_id(id_);
  const auto sample = leases_.clock_samples_.find(metanode);
  const TimePoint now = leases_.environment_.runtime.get_time();
  const TimePoint end =
      std::min(leases_.get_late_time(deadline_), now + LeaseTiming(leases_.environment_.config).request);
  if (sample == leases_.clock_samples_.end() || end <= now) return lease;
  lease_end_ = end;
  leases_.last_lease_end_ = std::max(leases_.last_lease_end_, end);
  const auto [remote_time, local_time] = sample->second;
  const Duration duration =
      GYREFS_GUARD(request_lease_drift) ? subtract_drift_margin(end - local_time) : end - local_time;
  lease.set_metanode(metanode);
  lease.set_sample_time(remote_time.time_since_epoch().count());
  lease.set_duration(duration.count());
  return lease;
}

Task<> RequestLeases::Request::revoke_lease() {
  leases_.deadlines_.erase(id_);
  if (GYREFS_GUARD(request_lease_revocation)) co_await leases_.environment_.runtime.sleep_until(lease_end_);
}

RequestLeases::RequestLeases(const Environment& environment, cluster::Membership& membership,
                             rpc::RpcServer& server)
    : environment_(environment), membership_(membership), service_(environment, server) {
  service_.add_method(this, &RequestLeases::report_clock);
  service_.add_method(this, &RequestLeases::confirm_change);
}

bool RequestLeases::needs_clock_sample(Incarnation metanode) {
  if (metanode == membership_.get_incarnation()) return false;
  // Up to this age of a sample, the drift margin takes at most a quarter of a lease.
  const TimePoint oldest_time =
      environment_.runtime.get_time() - 3 * LeaseTiming(environment_.config).request;
  const auto is_outdated = [&](const auto& entry) { return entry.second.local_time < oldest_time; };
  const auto sample = clock_samples_.find(metanode);
  if (sample != clock_samples_.end() && !is_outdated(*sample)) return false;
  std::erase_if(clock_samples_, is_outdated);
  return membership_.get_view().find_active_member(metanode) != nullptr;
}

void RequestLeases::record_clock_sample(Incarnation metanode, TimePoint remote_time) {
  if (needs_clock_sample(metanode)) clock_samples_[metanode] = {remote_time, environment_.runtime.get_time()};
}

Task<> RequestLeases::sample_clock(Incarnation metanode) {
  if (!needs_clock_sample(metanode)) co_return;
  const auto reply =
      co_await membership_.call_member<proto::ReadClockReply>(metanode, proto::ReadClockRequest());
  if (reply.ok())
    clock_samples_[metanode] = {TimePoint(Duration(reply->time())), environment_.runtime.get_time()};
}

bool RequestLeases::is_call_late(TimePoint deadline) const {
  return environment_.runtime.get_time() > get_late_time(deadline) && GYREFS_GUARD(late_change_report);
}

Task<Result<bool>> RequestLeases::check_lease(Incarnation sender, const proto::RequestLease& lease) {
  if (is_unexpired(lease)) co_return false;
  Result<proto::ConfirmChangeReply> reply;
  if (sender == membership_.get_incarnation()) {
    reply = get_confirmation(lease.request_id());
  } else {
    environment_.count_event("request_confirmation_count");
    proto::ConfirmChangeRequest request;
    request.set_request_id(lease.request_id());
    reply = co_await membership_.call_member<proto::ConfirmChangeReply>(sender, request);
  }
  if (!reply.ok()) co_return make_error(ClusterError::kUnreachable, "the sender did not confirm its request");
  if (reply->is_in_progress()) co_return reply->is_late();
  environment_.count_event("probe_late_request_refused");
  co_return make_error(ClusterError::kRequestExpired);
}

bool RequestLeases::is_unexpired(const proto::RequestLease& lease) const {
  if (!GYREFS_GUARD(request_lease)) return true;
  if (lease.metanode() != membership_.get_incarnation()) return false;
  const TimePoint sample_time{Duration(lease.sample_time())};
  Duration elapsed_time = environment_.runtime.get_time() - sample_time;
  if (GYREFS_GUARD(request_lease_pause)) elapsed_time += environment_.runtime.get_uncounted_time(sample_time);
  return elapsed_time < Duration(lease.duration());
}

TimePoint RequestLeases::get_late_time(TimePoint deadline) const {
  return deadline - environment_.config.operation_timeout / 2;
}

proto::ConfirmChangeReply RequestLeases::get_confirmation(uint64_t request_id) const {
  proto::ConfirmChangeReply reply;
  if (const auto deadline = deadlines_.find(request_id); deadline != deadlines_.end()) {
    reply.set_is_in_progress(environment_.runtime.get_time() < deadline->second);
    reply.set_is_late(is_call_late(deadline->second));
  }
  return reply;
}

Task<Result<proto::ReadClockReply>> RequestLeases::report_clock(const proto::ReadClockRequest&,
                                                                rpc::CallContext&) {
  proto::ReadClockReply reply;
  reply.set_time(environment_.runtime.get_time().time_since_epoch().count());
  co_return reply;
}

Task<Result<proto::ConfirmChangeReply>> RequestLeases::confirm_change(
    const proto::ConfirmChangeRequest& request, rpc::CallContext&) {
  co_return get_confirmation(request.request_id());
}

}  // namespace gyrefs::fs
