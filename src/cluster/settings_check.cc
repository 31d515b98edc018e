#include "cluster/settings_check.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <set>

#include "base/config_keys.h"
#include "rpc/handshake.h"
#include "runtime/backoff.h"
#include "runtime/combinators.h"

namespace gyrefs::cluster {
namespace {

constexpr Duration kSettingsRoundTimeout = 2s;
constexpr Duration kSettingsWarningInterval = 10s;

std::string describe_manager(const ManagerConfig& manager) {
  return fmt::format("{} at {}", manager.name, manager.address.to_string());
}

}  // namespace

SettingsService::SettingsService(const Environment& environment, rpc::RpcServer& server,
                                 std::function<bool()> is_leader)
    : config_(environment.config), is_leader_(std::move(is_leader)), service_(environment, server) {
  service_.add_method(this, &SettingsService::handle_fetch);
}

Task<Result<proto::FetchSettingsReply>> SettingsService::handle_fetch(const proto::FetchSettingsRequest&,
                                                                      rpc::CallContext&) {
  proto::FetchSettingsReply reply;
  for (const ClusterSetting& setting : list_cluster_settings(config_)) reply.add_values(setting.value);
  for (const ManagerConfig& manager : config_.managers) reply.add_managers(describe_manager(manager));
  reply.set_is_leader(is_leader_ && is_leader_());
  co_return reply;
}

struct SettingsCheck::Round {
  rpc::RpcClient& rpc;
  size_t majority = 0;
  size_t pending_count = 0;
  std::set<std::string> agreeing_groups;
  std::set<std::string> refusing_groups;
  // The only block server of a cluster must not accept its settings by itself.
  bool has_agreeing_peer = false;
  std::optional<Status> verdict;
  Event finished;
};

SettingsCheck::SettingsCheck(const Environment& environment, std::string own_name)
    : environment_(environment), own_name_(std::move(own_name)) {}

Task<Result<proto::FetchSettingsReply>> SettingsCheck::fetch_settings(rpc::RpcClient& rpc, Address address) {
  auto reply =
      co_await rpc.call<proto::FetchSettingsReply>(rpc::Peer{address}, proto::FetchSettingsRequest());
  if (reply.ok()) co_return reply;
  // RpcClient reports a refused handshake like an unreachable peer.
  CO_ASSIGN_OR_RETURN(const auto connection,
                      co_await environment_.runtime.get_network().connect(address, Lane::kControl));
  proto::RpcHello hello;
  hello.set_client_id(environment_.runtime.get_random_number());
  CO_RETURN_IF_ERROR(co_await rpc::authenticate_to_server(environment_, *connection, address, hello));
  co_return reply;
}

Status SettingsCheck::compare_settings(const proto::FetchSettingsReply& reply) const {
  const std::vector<ClusterSetting> settings = list_cluster_settings(environment_.config);
  for (int index = 0; index < std::ssize(settings); ++index) {
    const std::string cluster_value = index < reply.values_size() ? reply.values(index) : "absent";
    if (cluster_value == settings[index].value) continue;
    return make_error(EINVAL, fmt::format("{} is {} in the cluster, but {} in the configuration file; {}",
                                          settings[index].label, cluster_value, settings[index].value,
                                          settings[index].advice));
  }
  // A cluster manager that the other processes do not list would be unreachable, and stall the cluster.
  for (const ManagerConfig& manager : environment_.config.managers) {
    if (manager.name != own_name_ || std::ranges::count(reply.managers(), describe_manager(manager)) > 0)
      continue;
    return make_error(EINVAL,
                      fmt::format("the manager entries of the cluster are {}, but this manager is {} in the "
                                  "configuration file",
                                  fmt::join(reply.managers(), ", "), describe_manager(manager)));
  }
  return {};
}

Task<> SettingsCheck::ask_server(std::string name, Address address, std::string group, Round& round) {
  const Result<proto::FetchSettingsReply> reply = co_await fetch_settings(round.rpc, address);
  if (round.verdict) co_return;
  const bool is_leader = reply.ok() && reply->is_leader() && name != own_name_;
  const Status status = reply.ok() ? compare_settings(*reply) : reply.status();
  if (status.ok()) {
    if (!group.empty()) round.agreeing_groups.insert(group);
    round.has_agreeing_peer |= name != own_name_;
    if (is_leader || (round.agreeing_groups.size() >= round.majority && round.has_agreeing_peer))
      round.verdict = status;
  } else if (reply.ok() || has_error(status, EACCES)) {
    if (!group.empty()) round.refusing_groups.insert(group);
    if (is_leader || round.refusing_groups.size() >= round.majority) {
      round.verdict =
          make_error(get_error_code(status), fmt::format("{} at {} refuses this process: {}", name,
                                                         address.to_string(), std::string(status.message())));
    }
  }
  if (--round.pending_count == 0 || round.verdict) round.finished.set();
}

Task<Result<bool>> SettingsCheck::poll_servers() {
  if (is_accepted_) co_return true;
  const Config& config = environment_.config;
  rpc::RpcClient rpc(environment_, kNoIncarnation);
  Round round{.rpc = rpc};
  std::vector<Task<>> calls;
  std::set<std::string> groups;
  // An added server may not be running yet, so it counts only once an initial one has left.
  const bool counts_added_servers = std::ranges::any_of(config.block_servers, &BlockServerConfig::is_removed);
  for (const BlockServerConfig& server : config.block_servers) {
    if (server.is_data_only || server.is_removed || (server.is_added && !counts_added_servers)) continue;
    // Without redundancy, all block servers may be in one failure group.
    const std::string& group = config.fault_tolerance == 0 ? server.name : server.failure_group;
    groups.insert(group);
    calls.push_back(ask_server(server.name, server.address, group, round));
  }
  for (const ManagerConfig& manager : config.managers)
    calls.push_back(ask_server(manager.name, manager.address, {}, round));
  round.majority = groups.size() / 2 + 1;
  round.pending_count = calls.size();
  TaskGroup tasks(environment_.runtime);
  for (Task<>& call : calls) tasks.spawn(std::move(call));
  co_await round.finished.wait_until(environment_.runtime.get_time() + kSettingsRoundTimeout);
  if (!round.verdict) co_return false;
  CO_RETURN_IF_ERROR(*round.verdict);
  is_accepted_ = true;
  co_return true;
}

Task<Status> SettingsCheck::wait_for_acceptance() {
  Runtime& runtime = environment_.runtime;
  TimePoint warning_time = runtime.get_time() + kSettingsWarningInterval;
  for (Backoff backoff(runtime, kPeerRetry);; co_await backoff.wait_for_retry()) {
    CO_ASSIGN_OR_RETURN(const bool is_accepted, co_await poll_servers());
    if (is_accepted) co_return Status();
    const TimePoint now = runtime.get_time();
    if (now >= warning_time) {
      environment_.logger.warn(
          "waiting for the cluster manager, or the block servers of most failure groups, to confirm the "
          "cluster settings of the configuration file");
      warning_time = now + kSettingsWarningInterval;
    }
  }
}

Task<Status> SettingsCheck::wait_for_refusal() {
  CO_RETURN_IF_ERROR(co_await wait_for_acceptance());
  co_await environment_.runtime.sleep_until(TimePoint::max());
  co_return Status();
}

}  // namespace gyrefs::cluster
