#pragma once

#include <functional>
#include <set>

#include "proto/block.pb.h"
#include "rpc/rpc_client.h"
#include "runtime/combinators.h"

namespace gyrefs::cluster {

constexpr std::string_view kDivergenceMessage =
    "the cluster has run on outdated disks, so two sets of disks have different changes. Stop the block "
    "servers "
    "that a manager's log names as diverged to continue with the other set. To return to their set, stop "
    "every "
    "process and put back the disks that belong to it. Replace each disk of the abandoned set with a zeroed "
    "one";

constexpr std::string_view kUnconfirmedMessage =
    "a block server that is down may have newer contents. Start the block servers that are down, each on a "
    "zeroed disk if its own is lost. If at most fault_tolerance failure groups are down, and no running disk "
    "was restored from an image, gyrefs disk confirm starts the cluster without them";

// The status of every block server, as each has reported it itself.
struct DiskSurvey {
  using DiskPredicate = std::function<bool(DiskId)>;

  bool has_answered(DiskId disk) const { return replies[disk].ok(); }
  // True if the block server waits for its admission (disk_admission.h).
  bool is_waiting(DiskId disk) const { return has_answered(disk) && replies[disk]->has_wait(); }
  // True if the block server does not answer, waits for its admission, or has not yet restored a replica.
  bool has_failed(DiskId disk) const {
    return !has_answered(disk) || is_waiting(disk) || replies[disk]->has_incomplete_replica();
  }
  // True if the disk waits, and the start of another block server cannot confirm it as current.
  bool needs_admission(DiskId disk) const;
  bool has_waiting_disk() const;
  bool has_diverged_disk() const;
  bool needs_salvage() const;
  bool has_metadata_loss() const;
  const PlacementGroup& get_record_group() const;

  // These three omit removed disks.
  std::vector<DiskId> list_disks(const DiskPredicate& predicate) const;
  std::set<std::string> list_failure_groups(const DiskPredicate& predicate) const;
  // Returns the names, separated by commas.
  std::string join_disk_names(const DiskPredicate& predicate) const;

  // True if a disk has diverged, or waits while more than fault_tolerance failure groups have failed.
  bool is_admission_blocked(const Config& config) const;
  // True if a disk has diverged, or the blank and outdated disks with metadata alone exceed fault_tolerance,
  // so that no start of another block server can end their wait.
  bool has_too_many_waiting_disks(const Config& config) const;
  // Names the waiting disks, the cause and the remedy. Requires is_admission_blocked.
  std::string describe_blocked_admission(const Config& config) const;

  DiskTable table;
  // Indexed by DiskId.
  std::vector<Result<proto::BlockServerStatusReply>> replies;
};

// Returns an adjective for the disk, which is also its state in `gyrefs status`.
std::string_view describe_wait_cause(proto::DiskWait::Cause cause);

// Returns the reason for which no waiting disk is admitted, and the remedy.
std::string describe_admission_refusal(const Config& config, const std::set<std::string>& failed_groups);

// Sends `request` to the block server of each entry of `table`. The replies are indexed by DiskId.
template <typename Reply, typename Request>
Task<std::vector<Result<Reply>>> call_block_servers(Runtime& runtime, rpc::RpcClient& rpc,
                                                    const DiskTable& table, const Request& request,
                                                    Duration timeout) {
  std::vector<Task<Result<Reply>>> calls;
  calls.reserve(table.entries.size());
  for (const DiskEntry& entry : table.entries)
    calls.push_back(rpc.call<Reply>(rpc::Peer{entry.address}, request, {.timeout = timeout}));
  return collect_all(runtime, std::move(calls));
}

// An empty `table` stands for that of the configuration.
Task<DiskSurvey> survey_disks(Environment environment, rpc::RpcClient& rpc, DiskTable table,
                              Duration timeout);

// For a process that may reach no leader: first asks some block servers for a newer disk table.
Task<DiskSurvey> survey_known_disks(Environment environment, rpc::RpcClient& rpc);

// The same for one of many nodes: calls a bounded number of block servers, and first those that are out of
// service or hold the cluster record. The result lists the others as removed.
Task<DiskSurvey> survey_disk_sample(Environment environment, rpc::RpcClient& rpc);

}  // namespace gyrefs::cluster
