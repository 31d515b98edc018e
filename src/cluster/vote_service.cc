#include "cluster/vote_service.h"

#include "base/timeouts.h"

namespace gyrefs::cluster {

VoteService::VoteService(const Environment& environment, rpc::RpcServer& server)
    : runtime_(environment.runtime),
      config_(environment.config),
      disk_directory_(environment.disk_directory),
      vote_duration_(add_drift_margin(LeaseTiming(environment.config).leader.duration)),
      uncertainty_end_(runtime_.get_time() +
                       (GYREFS_GUARD(vote_uncertainty) ? vote_duration_ : Duration::zero())),
      service_(environment, server) {
  service_.add_method(this, &VoteService::handle_vote);
}

Task<Result<proto::LeaderVoteReply>> VoteService::handle_vote(const proto::LeaderVoteRequest& request,
                                                              rpc::CallContext&) {
  // The manager of a restored copy of the disks finds this server in its stored disk table.
  if (!request.manager_addresses().empty() &&
      std::ranges::none_of(config_.managers, [&](const ManagerConfig& manager) {
        return std::ranges::count(request.manager_addresses(), manager.address.to_string()) > 0;
      })) {
    co_return make_error(EINVAL, "the configuration files of the candidate and the voter share no manager");
  }
  const TimePoint now = runtime_.get_time();
  const bool is_holder = request.candidate() == holder_;
  const bool is_available = is_holder || now >= vote_end_;
  proto::LeaderVoteReply reply;
  if (const auto instance_id = disk_directory_.get_instance_id()) reply.set_instance_id(*instance_id);
  reply.set_is_available(is_available);
  reply.set_is_certain(now >= uncertainty_end_);
  reply.set_remaining_time((std::max(uncertainty_end_, is_available ? now : vote_end_) - now).count());

  if (request.action() == proto::LeaderVoteRequest::ACQUIRE && is_available) {
    holder_ = request.candidate();
    holder_sequence_ = std::max(request.sequence(), is_holder ? holder_sequence_ : 0);
    vote_end_ = now + vote_duration_;
  } else if (request.action() == proto::LeaderVoteRequest::RELEASE && is_holder &&
             request.sequence() > holder_sequence_) {
    vote_end_ = now;
  }
  co_return reply;
}

}  // namespace gyrefs::cluster
