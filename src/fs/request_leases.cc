#include "fs/request_leases.h"

namespace gyrefs::fs {

RequestLeases::Request::Request(RequestLeases& leases, TimePoint deadline)
    : leases_(leases), id_(++leases.last_request_id_), deadline_(deadline) {
  leases_.deadlines_[id_] = deadline;
}

proto::RequestLease RequestLeases::Request::grant_lease(Incarnation metanode) {
  proto::RequestLease lease;
  lease.set_request_id(id_);
  if (metanode == leases_.membership_.get_incarnation()) leases_.store_sample(metanode, leases_.read_clock());
  const auto sample = leases_.clock_samples_.find(metanode);
  if (sample == leases_.clock_samples_.end()) return lease;
  const Environment& environment = leases_.environment_;
  lease_end_ = std::min(deadline_, environment.runtime.get_time() + LeaseTiming(environment.config).request);
  leases_.last_lease_end_ = std::max(leases_.last_lease_end_, lease_end_);
  const auto [remote_time, local_time] = sample->second;
  // A sample from after the deadline gives no lower bound of the metanode's clock at the deadline.
  if (lease_end_ <= local_time) return lease;
  const TimePoint remote_end = remote_time + subtract_drift_margin(lease_end_ - local_time);
  lease.set_metanode(metanode);
  lease.set_end_time(remote_end.time_since_epoch().count());
  return lease;
}

Task<> RequestLeases::Request::revoke() {
  leases_.deadlines_.erase(id_);
  if (GYREFS_GUARD(request_lease_revocation)) co_await leases_.environment_.runtime.sleep_until(lease_end_);
}

RequestLeases::RequestLeases(const Environment& environment, cluster::Membership& membership,
                             rpc::RpcServer& server)
    : environment_(environment), membership_(membership), service_(environment, server) {
  service_.add_method(this, &RequestLeases::report_clock);
  service_.add_method(this, &RequestLeases::confirm_change);
}

Task<> RequestLeases::sample_clock(Incarnation metanode) {
  if (metanode == membership_.get_incarnation()) co_return;
  // Up to this age, the drift margin takes at most a quarter of a lease.
  const TimePoint oldest_time =
      environment_.runtime.get_time() - 3 * LeaseTiming(environment_.config).request;
  const auto is_outdated = [&](const auto& entry) { return entry.second.local_time < oldest_time; };
  const auto sample = clock_samples_.find(metanode);
  if (sample != clock_samples_.end() && !is_outdated(*sample)) co_return;
  std::erase_if(clock_samples_, is_outdated);
  if (membership_.get_view().find_active_member(metanode) == nullptr) co_return;
  const auto reply =
      co_await membership_.call_member<proto::ReadClockReply>(metanode, proto::ReadClockRequest());
  if (reply.ok()) store_sample(metanode, reply->clock());
}

bool RequestLeases::is_unexpired(const proto::RequestLease& lease) const {
  return !GYREFS_GUARD(request_lease) ||
         (lease.metanode() == membership_.get_incarnation() && read_clock() < lease.end_time());
}

Task<Status> RequestLeases::check_lease(Incarnation sender, const proto::RequestLease& lease) {
  if (is_unexpired(lease)) co_return Status();
  environment_.count_event("request_confirmation_count");
  proto::ConfirmChangeRequest request;
  request.set_request_id(lease.request_id());
  request.set_clock(read_clock());
  const auto reply = co_await membership_.call_member<proto::ConfirmChangeReply>(sender, request);
  if (!reply.ok())
    co_return make_error(ClusterError::kUnreachable, "the sender did not confirm an expired request");
  if (reply->is_in_progress()) co_return Status();
  environment_.count_event("probe_late_request_refused");
  co_return make_error(ClusterError::kRequestExpired);
}

void RequestLeases::store_sample(Incarnation member, int64_t clock) {
  clock_samples_[member] = {TimePoint(Duration(clock)), environment_.runtime.get_time()};
}

Task<Result<proto::ReadClockReply>> RequestLeases::report_clock(const proto::ReadClockRequest&,
                                                                rpc::CallContext&) {
  proto::ReadClockReply reply;
  reply.set_clock(read_clock());
  co_return reply;
}

Task<Result<proto::ConfirmChangeReply>> RequestLeases::confirm_change(
    const proto::ConfirmChangeRequest& request, rpc::CallContext& call) {
  store_sample(call.caller, request.clock());
  const auto deadline = deadlines_.find(request.request_id());
  proto::ConfirmChangeReply reply;
  reply.set_is_in_progress(deadline != deadlines_.end() &&
                           environment_.runtime.get_time() < deadline->second);
  co_return reply;
}

}  // namespace gyrefs::fs
