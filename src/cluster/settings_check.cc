#include "cluster/settings_check.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "base/config_keys.h"
#include "runtime/backoff.h"

namespace gyrefs::cluster {
namespace {

constexpr Duration kFirstPassTimeout = 2s;
// The block servers are asked once every manager has answered or failed, or after this time.
constexpr Duration kManagerReplyTimeout = 500ms;
// Separates a failed call from the next one of its task, which bounds the rate of connection attempts.
constexpr Duration kUnreachableVoterDelay = 100ms;
constexpr Duration kSettingsWarningInterval = 10s;

bool is_refusal(const Status& status) { return has_error(status, EINVAL) || has_error(status, EACCES); }

}  // namespace

std::string describe_manager(const ManagerConfig& manager) {
  return fmt::format("{} at {}", manager.name, manager.address.to_string());
}

struct SettingsCheck::Answer {
  // OK if the server has the settings of this process.
  Status status;
  bool is_leader = false;
  bool has_majority = false;
};

struct SettingsCheck::Voter {
  // Without redundancy, all block servers may be in one failure group.
  const std::string& get_group(const Config& config) const {
    const BlockServerConfig& server = config.block_servers[config_index];
    return config.fault_tolerance == 0 ? server.name : server.failure_group;
  }

  size_t config_index = 0;
  size_t index_in_group = 0;
  bool has_agreed = false;
};

// Asks each voter at most once. Unlike an agreement, a refusal counts only within its pass, so that wrong
// files which were corrected one after another do not add up to a majority.
struct SettingsCheck::Pass {
  std::vector<Voter>& voters;
  size_t sample_size = 0;
  size_t next_index = 0;
  std::set<std::string> refusing_groups;
};

SettingsCheck::SettingsCheck(const Environment& environment, std::string own_name)
    : environment_(environment),
      own_name_(std::move(own_name)),
      is_manager_(std::ranges::count(environment.config.managers, own_name_, &ManagerConfig::name) > 0),
      settings_digest_(compute_settings_digest(environment.config)),
      unasked_manager_count_(environment.config.managers.size()),
      tasks_(environment.tasks) {}

std::vector<SettingsCheck::Voter> SettingsCheck::list_voters() const {
  const std::vector<BlockServerConfig>& servers = environment_.config.block_servers;
  // An added server may not be running yet, so it counts only once an initial one has left.
  const bool counts_added_servers = std::ranges::any_of(servers, &BlockServerConfig::is_removed);
  const uint64_t first_index = environment_.runtime.get_random_number() / 2;
  std::vector<Voter> voters;
  std::map<std::string_view, size_t> group_sizes;
  for (size_t count = 0; count < servers.size(); ++count) {
    Voter voter{.config_index = (first_index + count) % servers.size()};
    const BlockServerConfig& server = servers[voter.config_index];
    if (server.is_data_only || server.is_removed || (server.is_added && !counts_added_servers)) continue;
    voter.index_in_group = group_sizes[voter.get_group(environment_.config)]++;
    voters.push_back(voter);
  }
  std::ranges::sort(voters, {}, &Voter::index_in_group);
  return voters;
}

Task<SettingsCheck::Answer> SettingsCheck::ask_server(rpc::RpcClient& rpc, std::string name, Address address,
                                                      bool needs_majority) {
  proto::FetchSettingsRequest request;
  request.set_settings_digest(settings_digest_);
  request.set_needs_majority(needs_majority);
  const auto reply = co_await rpc.call<proto::FetchSettingsReply>(rpc::Peer{address}, request);
  Status status = reply.ok() ? compare_settings(*reply) : rpc.get_handshake_error(address);
  if (!status.ok()) {
    status =
        make_error(get_error_code(status), fmt::format("{} at {} refuses this process: {}", name,
                                                       address.to_string(), std::string(status.message())));
  }
  if (reply.ok()) co_return Answer{status, reply->is_leader(), reply->has_majority()};
  if (status.ok()) co_return Answer{reply.status()};
  handshake_failure_ = std::string(status.message());
  co_return Answer{status};
}

Status SettingsCheck::compare_settings(const proto::FetchSettingsReply& reply) const {
  const std::vector<ClusterSetting> settings =
      reply.has_equal_digest() ? std::vector<ClusterSetting>() : list_cluster_settings(environment_.config);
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

void SettingsCheck::set_verdict(Status verdict) {
  if (decided_.is_set()) return;
  verdict_ = std::move(verdict);
  decided_.set();
  first_pass_finished_.set();
}

void SettingsCheck::record_agreement(const std::string& name) {
  has_agreeing_peer_ |= name != own_name_;
  if (agreeing_groups_.size() >= majority_ && has_agreeing_peer_) set_verdict({});
}

Task<> SettingsCheck::ask_manager(rpc::RpcClient& rpc, const ManagerConfig& manager, bool needs_majority) {
  const Answer answer = co_await ask_server(rpc, manager.name, manager.address, needs_majority);
  if (manager.name == own_name_) co_return;
  if (answer.status.ok()) record_agreement(manager.name);
  // Managers that adopted each other's majority could keep it from expiring.
  const bool adopts_majority = answer.has_majority && answer.status.ok() && !is_manager_;
  if (answer.is_leader || adopts_majority) set_verdict(answer.status);
}

Task<> SettingsCheck::poll_manager(rpc::RpcClient& rpc, ManagerConfig manager) {
  // A leader answers the first request, and then no manager needs to ask the block servers.
  co_await ask_manager(rpc, manager, /*needs_majority=*/false);
  if (--unasked_manager_count_ == 0) managers_asked_.set();
  for (Backoff backoff(environment_.runtime, kPeerRetry);;) {
    co_await backoff.wait_for_retry();
    co_await ask_manager(rpc, manager, /*needs_majority=*/!is_manager_ && first_pass_finished_.is_set());
  }
}

Task<> SettingsCheck::ask_voters(rpc::RpcClient& rpc, Pass& pass) {
  bool has_failed_call = false;
  while (pass.next_index < std::min(pass.sample_size, pass.voters.size())) {
    Voter& voter = pass.voters[pass.next_index++];
    if (voter.has_agreed) continue;
    if (has_failed_call) co_await environment_.runtime.sleep_for(kUnreachableVoterDelay);
    const BlockServerConfig& server = environment_.config.block_servers[voter.config_index];
    const Status status = (co_await ask_server(rpc, server.name, server.address)).status;
    has_failed_call = !status.ok() && !is_refusal(status);
    if (status.ok()) {
      voter.has_agreed = true;
      agreeing_groups_.insert(voter.get_group(environment_.config));
      record_agreement(server.name);
    } else if (is_refusal(status)) {
      // The sample keeps growing only if more than half of it refuses.
      pass.sample_size += 2;
      pass.refusing_groups.insert(voter.get_group(environment_.config));
      if (pass.refusing_groups.size() >= majority_) set_verdict(status);
    }
  }
}

Task<> SettingsCheck::run_passes() {
  Runtime& runtime = environment_.runtime;
  std::vector<Voter> voters = list_voters();
  majority_ = std::ranges::count(voters, size_t{0}, &Voter::index_in_group) / 2 + 1;
  rpc::RpcClient rpc(environment_, kNoIncarnation);
  TaskGroup manager_polls(runtime);
  for (const ManagerConfig& manager : environment_.config.managers)
    manager_polls.spawn(poll_manager(rpc, manager));
  co_await managers_asked_.wait_until(runtime.get_time() + kManagerReplyTimeout);
  for (Backoff backoff(runtime, kSlowRetry); !decided_.is_set(); co_await backoff.wait_for_retry()) {
    Pass pass{.voters = voters, .sample_size = is_manager_ ? voters.size() : kFanOut};
    TaskGroup calls(runtime);
    for (size_t count = 0; count < kFanOut; ++count) calls.spawn(ask_voters(rpc, pass));
    co_await calls.join();
    first_pass_finished_.set();
  }
}

Task<> SettingsCheck::run_until_verdict() {
  TaskGroup passes(environment_.runtime);
  passes.spawn(run_passes());
  co_await decided_.wait();
}

Task<Result<bool>> SettingsCheck::poll_servers() {
  if (tasks_.is_empty() && !decided_.is_set()) tasks_.spawn(run_until_verdict());
  co_await first_pass_finished_.wait_until(environment_.runtime.get_time() + kFirstPassTimeout);
  CO_RETURN_IF_ERROR(verdict_);
  co_return decided_.is_set();
}

Task<Status> SettingsCheck::wait_for_acceptance() {
  CO_RETURN_IF_ERROR(co_await poll_servers());
  Duration warning_delay = handshake_failure_.empty() ? kSettingsWarningInterval : kPeerRetry.max_delay;
  while (!co_await decided_.wait_until(environment_.runtime.get_time() + warning_delay)) {
    environment_.logger.warn(
        "waiting for the cluster manager, or the block servers of most failure groups, to confirm the "
        "cluster settings of the configuration file{}{}",
        handshake_failure_.empty() ? "" : "; ", handshake_failure_);
    handshake_failure_.clear();
    warning_delay = kSettingsWarningInterval;
  }
  co_return verdict_;
}

Task<Status> SettingsCheck::wait_for_refusal() {
  CO_RETURN_IF_ERROR(co_await wait_for_acceptance());
  co_await environment_.runtime.sleep_until(TimePoint::max());
  co_return Status();
}

}  // namespace gyrefs::cluster
