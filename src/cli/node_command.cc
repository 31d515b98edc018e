#include <set>

#include "base/console_output.h"
#include "cli/admin_client.h"
#include "cli/command.h"

namespace gyrefs::cli {
namespace {

constexpr Duration kRecoveryPollInterval = 100ms;
// The timeout of each step, in addition to two lease periods.
constexpr Duration kStepTimeout = 60s;

struct ExpelOptions {
  std::string config_path;
  std::string name;
  Incarnation incarnation = kNoIncarnation;
};

Result<Incarnation> select_member(const cluster::ClusterView& view, const ExpelOptions& options) {
  std::vector<Incarnation> matches;
  std::set<uint64_t> session_ids;
  for (const auto& [incarnation, member] : view.members) {
    const bool is_selected = options.incarnation == kNoIncarnation || options.incarnation == incarnation;
    if (!is_selected || member.name != options.name ||
        (member.state != cluster::MemberState::kActive && !member.is_lapsed()))
      continue;
    // The members of a session are expelled together.
    if (session_ids.insert(member.session_id).second || member.session_id == 0)
      matches.push_back(incarnation);
  }
  if (matches.size() == 1) return matches.front();
  if (!matches.empty()) {
    return make_error(EINVAL,
                      fmt::format(R"(the incarnations {} have the name "{}"; select one with --incarnation)",
                                  fmt::join(matches, ", "), options.name));
  }
  return make_error(ENOENT,
                    fmt::format(R"(no active member has the name "{}"{}; see `gyrefs status`)", options.name,
                                options.incarnation == kNoIncarnation ? "" : " and that incarnation"));
}

Task<Status> expel_and_wait(AdminClient client, const ExpelOptions& options) {
  CO_ASSIGN_OR_RETURN(cluster::ClusterView view,
                      co_await cluster::fetch_cluster_view(client.get_environment(), client.rpc));
  CO_ASSIGN_OR_RETURN(const Incarnation member, select_member(view, options));
  const std::string description = view.describe_member(member);
  const Duration timeout = 2 * client.config.lease_duration + kStepTimeout;
  const TimePoint start_time = client.runtime.get_time();
  print_diagnostic("Expelling {}; if it does not answer, its lease must end first\n", description);
  CO_RETURN_IF_ERROR(co_await cluster::expel_member(client.get_environment(), client.rpc, member, timeout));

  const TimePoint deadline = client.runtime.get_time() + timeout;
  for (cluster::MemberState state = cluster::MemberState::kActive; client.runtime.get_time() < deadline;) {
    CO_ASSIGN_OR_RETURN(view,
                        co_await cluster::fetch_cluster_view(client.get_environment(), client.rpc, timeout));
    if (std::exchange(state, view.get_state(member)) != view.get_state(member)) {
      print_diagnostic("{}: {} after {} ms\n", description,
                       cluster::kMemberStateNames.at(static_cast<size_t>(state)),
                       (client.runtime.get_time() - start_time) / 1ms);
    }
    if (state == cluster::MemberState::kRecovered) co_return Status();
    co_await client.runtime.sleep_for(kRecoveryPollInterval);
  }
  co_return make_error(
      ETIMEDOUT, description + " is expelled, but its recovery is still in progress; see `gyrefs status`");
}

}  // namespace

void add_node_command(CLI::App& parent) {
  CLI::App& node = *parent.add_subcommand("node", "Administer the members of a cluster");
  node.require_subcommand(1);
  CLI::App& command =
      *node.add_subcommand("expel", "Expel a member, and wait until its tokens and locks are free");
  const auto options = std::make_shared<ExpelOptions>();
  add_config_argument(command, options->config_path);
  command.add_option("NAME", options->name, "The member's name in `gyrefs status`")->required();
  command.add_option("--incarnation", options->incarnation, "Selects one of several members with that name");
  set_action(command, [options] {
    return run_admin_command(options->config_path,
                             [&](AdminClient client) { return expel_and_wait(client, *options); });
  });
}

}  // namespace gyrefs::cli
