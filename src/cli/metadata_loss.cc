#include "cli/metadata_loss.h"

#include "base/console_output.h"
#include "cli/command.h"
#include "proto/block.pb.h"
#include "runtime/backoff.h"
#include "runtime/combinators.h"

namespace gyrefs::cli {
namespace {

constexpr Duration kMetadataServerTimeout = 5s;

// Calls the block servers that hold metadata. The replies are indexed by DiskId, and empty for the other
// disks.
template <typename Reply, typename Request>
Task<std::vector<Result<Reply>>> call_metadata_servers(const AdminClient& client, const DiskTable& disks,
                                                       const Request& request) {
  std::vector<Task<Result<Reply>>> calls;
  for (const DiskEntry& disk : disks.entries) {
    const bool has_metadata =
        disks.groups.empty() ? disk.is_initial() : disks.count_replicas(calls.size()) > 0;
    calls.push_back(has_metadata ? client.rpc.call<Reply>(rpc::Peer{disk.address}, request,
                                                          {.timeout = kMetadataServerTimeout})
                                 : []() -> Task<Result<Reply>> { co_return Reply(); }());
  }
  return collect_all(client.runtime, std::move(calls));
}

Task<Status> acknowledge_metadata_loss(AdminClient client) {
  CO_ASSIGN_OR_RETURN(const cluster::ClusterView view,
                      co_await cluster::fetch_cluster_view(client.get_environment(), client.rpc));
  const auto replies = co_await call_metadata_servers<proto::AcknowledgeMetadataLossReply>(
      client, view.disk_table, proto::AcknowledgeMetadataLossRequest());
  bool had_loss = false;
  std::vector<std::string> failed_servers;
  for (DiskId disk = 0; disk < replies.size(); ++disk) {
    had_loss |= replies[disk].ok() && replies[disk]->had_metadata_loss();
    if (!replies[disk].ok()) failed_servers.push_back(view.disk_table.entries[disk].name);
  }
  print_output("{}\n",
               had_loss ? "Acknowledged the possible loss of metadata" : "No loss of metadata is reported");
  if (failed_servers.empty()) co_return Status();
  co_return make_error(EIO, fmt::format("no answer from {}, which may report a loss that is not acknowledged",
                                        fmt::join(failed_servers, ", ")));
}

}  // namespace

std::string describe_metadata_loss(const Config& config) {
  return fmt::format(
      "metadata may be lost: more than {} of its replicas were wiped or damaged together; after "
      "gyrefs fsck --repair, check for missing or outdated files, and then run gyrefs "
      "acknowledge-metadata-loss",
      config.fault_tolerance);
}

Task<Status> wait_for_metadata_repair(AdminClient client, const DiskTable& disks, Duration timeout) {
  const TimePoint deadline = client.runtime.get_time() + timeout;
  for (Backoff backoff(client.runtime, kSlowRetry);; co_await backoff.wait_for_retry()) {
    const auto replies = co_await call_metadata_servers<proto::BlockServerStatusReply>(
        client, disks, proto::BlockServerStatusRequest());
    std::vector<std::string> pending_servers;
    for (DiskId disk = 0; disk < replies.size(); ++disk) {
      // The empty reply of a disk without metadata has no boot id.
      if (!replies[disk].ok() || replies[disk]->boot_id() == 0) continue;
      if (replies[disk]->needs_salvage()) co_return make_error(EIO, kDamagedMetadataProblem);
      if (!replies[disk]->is_caught_up()) pending_servers.push_back(disks.entries[disk].name);
    }
    if (pending_servers.empty()) co_return Status();
    if (client.runtime.get_time() >= deadline) {
      co_return make_error(ETIMEDOUT, fmt::format("the metadata of {} is not repaired yet; see gyrefs status",
                                                  fmt::join(pending_servers, ", ")));
    }
  }
}

Task<bool> is_metadata_loss_reported(AdminClient client, const DiskTable& disks) {
  const auto replies = co_await call_metadata_servers<proto::BlockServerStatusReply>(
      client, disks, proto::BlockServerStatusRequest());
  co_return std::ranges::any_of(replies,
                                [](const auto& reply) { return reply.ok() && reply->has_metadata_loss(); });
}

void add_acknowledge_metadata_loss_command(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand(
      "acknowledge-metadata-loss", "Accept a loss of metadata as final and end its report, without a repair");
  const auto config_path = std::make_shared<std::string>();
  add_config_argument(command, *config_path);
  set_action(command, [config_path] { return run_admin_command(*config_path, acknowledge_metadata_loss); });
}

}  // namespace gyrefs::cli
