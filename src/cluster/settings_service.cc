#include "cluster/settings_service.h"

#include "base/config_keys.h"
#include "cluster/settings_check.h"

namespace gyrefs::cluster {
namespace {

// Every waiting process asks several times within this time.
constexpr Duration kMajorityLifetime = 10 * kPeerRetry.max_delay;

}  // namespace

SettingsService::SettingsService(const Environment& environment, rpc::RpcServer& server,
                                 std::string manager_name, std::function<bool()> is_leader)
    : environment_(environment),
      manager_name_(std::move(manager_name)),
      is_leader_(std::move(is_leader)),
      confirmation_task_(environment.tasks),
      service_(environment, server) {
  service_.add_method(this, &SettingsService::handle_fetch);
}

Task<Result<proto::FetchSettingsReply>> SettingsService::handle_fetch(
    const proto::FetchSettingsRequest& request, rpc::CallContext&) {
  const Config& config = environment_.config;
  proto::FetchSettingsReply reply;
  reply.set_has_equal_digest(request.settings_digest() == compute_settings_digest(config));
  if (!reply.has_equal_digest()) {
    for (const ClusterSetting& setting : list_cluster_settings(config)) reply.add_values(setting.value);
  }
  for (const ManagerConfig& manager : config.managers) reply.add_managers(describe_manager(manager));
  if (manager_name_.empty()) co_return reply;

  reply.set_is_leader(is_leader_());
  reply.set_has_majority(environment_.runtime.get_time() < majority_end_);
  if (request.needs_majority() && !reply.is_leader() && !reply.has_majority() &&
      confirmation_task_.is_empty())
    confirmation_task_.spawn(confirm_majority());
  co_return reply;
}

Task<> SettingsService::confirm_majority() {
  SettingsCheck check(environment_, manager_name_);
  if ((co_await check.wait_for_acceptance()).ok())
    majority_end_ = environment_.runtime.get_time() + kMajorityLifetime;
}

}  // namespace gyrefs::cluster
