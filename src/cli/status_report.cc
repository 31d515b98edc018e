#include "cli/status_report.h"

#include <set>

#include "base/timeouts.h"
#include "block/metadata_usage.h"
#include "cli/failure_groups.h"
#include "cli/metadata_loss.h"
#include "cluster/disk_changes.h"
#include "cluster/disk_survey.h"
#include "fsck/fsck.h"
#include "proto/block.pb.h"
#include "proto/cluster.pb.h"
#include "proto/space.pb.h"
#include "runtime/backoff.h"
#include "runtime/combinators.h"
#include "space/server/table_salvage.h"

namespace gyrefs::cli {
namespace {

constexpr uint64_t kLowFreeSpacePercent = 10;

class StatusCollector {
 public:
  StatusCollector(const AdminClient& client, Duration timeout)
      : client_(client), config_(client.config), timeout_(timeout) {}

  Task<Json> collect() {
    membership_ = co_await cluster::fetch_membership_status(client_.get_environment(), client_.rpc, timeout_);
    if (membership_.ok()) {
      disk_table_ = membership_->view.disk_table;
    } else {
      disk_table_.apply_config(config_);
    }
    disks_.resize(disk_table_.entries.size());
    TaskGroup queries(client_.runtime);
    queries.spawn(query_leader());
    queries.spawn(query_machines());
    for (DiskId disk = 0; disk < disks_.size(); ++disk) queries.spawn(query_block_server(disk));
    co_await queries.join();

    report_ = {{"cluster", config_.cluster_name},
               {"health", "healthy"},
               {"problems", Json::array()},
               {"warnings", splits_.descriptions},
               {"epoch", nullptr},
               {"members", Json::array()},
               {"capacity", nullptr},
               {"repair", nullptr},
               {"rebalance", nullptr},
               {"damage", nullptr}};
    if (membership_.ok()) {
      add_members();
      add_space();
      add_damage(membership_->view.damage);
    } else {
      add_critical_problem("no cluster manager answers; it needs one manager and most of the block servers");
    }
    for (const ManagerConfig& manager : config_.managers) add_manager(manager);
    add_disks();
    co_return std::move(report_);
  }

 private:
  Task<> query_leader() {
    if (membership_.ok()) {
      space_ = co_await fetch_space_status();
      co_return;
    }
    for (const ManagerConfig& manager : config_.managers) {
      const auto reply = co_await client_.rpc.call<proto::FetchClusterViewReply>(
          rpc::Peer{manager.address}, proto::FetchClusterViewRequest(), {.timeout = timeout_});
      if (reply.ok() || has_error(reply, ClusterError::kNotLeader)) running_managers_.insert(manager.name);
    }
  }

  // A status from an older view could lack the backlog of a disk that has just restarted.
  Task<Result<proto::SpaceStatusReply>> fetch_space_status() {
    const TimePoint deadline = client_.runtime.get_time() + timeout_;
    for (Backoff backoff(client_.runtime, kPeerRetry);; co_await backoff.wait_for_retry()) {
      auto reply = co_await cluster::call_leader<proto::SpaceStatusReply>(
          client_.rpc, membership_->view, proto::SpaceStatusRequest(), timeout_);
      if (!reply.ok() || reply->view_epoch() >= membership_->view.epoch) co_return reply;
      if (client_.runtime.get_time() >= deadline) co_return make_error(ETIMEDOUT);
    }
  }

  Task<> query_block_server(DiskId disk) {
    disks_[disk] = co_await client_.rpc.call<proto::BlockServerStatusReply>(
        rpc::Peer{disk_table_.entries[disk].address}, proto::BlockServerStatusRequest(),
        {.timeout = timeout_});
  }

  Task<> query_machines() {
    const std::vector<Machine> machines = co_await fetch_machines(client_, disk_table_, timeout_);
    splits_ = find_group_splits(disk_table_.entries, machines, config_.fault_tolerance);
  }

  void add_problem(const std::string& description) {
    report_["problems"].push_back(description);
    if (report_["health"] == "healthy") report_["health"] = "degraded";
  }

  // Adds the reason if the server at `address` runs, but with another protocol version or cluster key.
  void add_server_problem(const std::string& description, const Address& address) {
    const Status error = client_.rpc.get_handshake_error(address);
    add_problem(error.ok() ? description : fmt::format("{}: {}", description, std::string(error.message())));
  }

  void add_critical_problem(const std::string& description) {
    report_["problems"].insert(report_["problems"].begin(), description);
    report_["health"] = "critical";
  }

  void add_members() {
    const cluster::ClusterView& view = membership_->view;
    report_["epoch"] = view.epoch;
    for (const auto& [incarnation, member] : view.members) {
      Json entry{{"name", member.name},
                 {"role", cluster::kMemberRoleNames.at(static_cast<size_t>(member.role))},
                 {"incarnation", incarnation},
                 {"address", member.address.to_string()},
                 {"state", cluster::kMemberStateNames.at(static_cast<size_t>(member.state))},
                 {"silence_seconds", nullptr},
                 {"lease_seconds", nullptr},
                 {"version", nullptr}};
      const std::string description = view.describe_member(incarnation);
      if (const auto lease = membership_->leases.find(incarnation); lease != membership_->leases.end()) {
        add_lease(description, lease->second, entry);
      } else if (member.is_lapsed()) {
        entry["state"] = "lapsed";
        add_problem(fmt::format(
            "{} has lapsed, and keeps its locks; it is expelled unless it resumes within {}", description,
            format_seconds(
                encode_seconds(std::max<Duration>(member.expulsion_time.value() - view.lapse_clock, 0s)))));
      } else {
        add_problem(description + " is expelled, and its recovery is in progress");
      }
      report_["members"].push_back(std::move(entry));
    }
  }

  void add_lease(const std::string& description, const cluster::LeaseStatus& lease, Json& entry) {
    entry["silence_seconds"] = encode_seconds(lease.silence);
    entry["lease_seconds"] = encode_seconds(lease.remaining_time);
    if (!lease.problem.empty()) add_problem(fmt::format("{}: {}", description, lease.problem));
    if (!lease.program_version.empty()) entry["version"] = lease.program_version;
    if (!lease.expulsion_reason.empty()) {
      entry["state"] = "expelling";
      add_problem(fmt::format("{} is being expelled: {}", description, lease.expulsion_reason));
    } else if (lease.silence >= LeaseTiming(config_).silence_threshold) {
      entry["state"] = "silent";
      add_problem(fmt::format("{} has not renewed its lease for {}", description,
                              format_seconds(entry["silence_seconds"])));
    }
  }

  void add_manager(const ManagerConfig& manager) {
    std::string state = running_managers_.contains(manager.name) ? "no_quorum" : "down";
    Json shard_count;
    Json version;
    // The members are in ascending order, so the newest incarnation determines the state.
    for (const Json& member : report_["members"]) {
      if (member["role"] != "manager" || member["name"] != manager.name) continue;
      const Incarnation incarnation = member["incarnation"];
      state = incarnation == membership_->view.leader ? "leader" : member["state"].get<std::string>();
      version = member["version"];
      shard_count =
          std::ranges::count(membership_->view.token_shards, incarnation, &cluster::TokenShard::server);
    }
    if (state == "down") add_server_problem(fmt::format("manager {} is down", manager.name), manager.address);
    report_["managers"].push_back({{"name", manager.name},
                                   {"address", manager.address.to_string()},
                                   {"state", state},
                                   {"token_shard_count", shard_count},
                                   {"version", version}});
  }

  // Returns nullptr if no leader answers.
  const cluster::DiskState* find_disk_state(DiskId disk) const {
    return membership_.ok() ? &membership_->view.disks[disk] : nullptr;
  }

  std::string get_disk_state(DiskId disk) const {
    if (disks_[disk].ok() && disks_[disk]->has_wait())
      return std::string(cluster::describe_wait_cause(disks_[disk]->wait().cause()));
    const cluster::DiskState* state = find_disk_state(disk);
    if (state != nullptr && state->health != DiskHealth::kHealthy)
      return kDiskHealthNames.at(static_cast<size_t>(state->health));
    if (!disks_[disk].ok()) return "unreachable";
    if (state != nullptr && state->needs_rebuild) return "unstable";
    if (disk_table_.entries[disk].phase == DiskPhase::kDraining) return "draining";
    // Until the leader knows of a restart, the repair backlog lacks the data that the disk may have lost.
    if (state != nullptr && state->boot_id != disks_[disk]->boot_id()) return "catching_up";
    return disks_[disk]->is_caught_up() ? "up" : "catching_up";
  }

  void add_metadata_problem(const std::string& name, const proto::MetadataUsage& usage) {
    if (usage.capacity() > 0 && block::is_overfull(usage)) {
      add_problem(
          fmt::format("the metadata area of block server {} is overfull, and admits only removals and "
                      "recoveries; delete files or snapshots, or add a disk",
                      name));
    } else if (usage.is_nearly_full()) {
      add_problem(fmt::format("the metadata area of block server {} is nearly full", name));
    }
  }

  void add_disks() {
    const cluster::DiskSurvey survey{disk_table_, disks_};
    std::set<std::string> failed_groups;
    for (DiskId disk = 0; disk < disks_.size(); ++disk) {
      const DiskEntry& server = disk_table_.entries[disk];
      if (server.phase == DiskPhase::kRemoved) continue;
      const std::string state = get_disk_state(disk);
      if (state != "up")
        add_server_problem(fmt::format("block server {} is {}", server.name, state), server.address);
      // A replica that is catching up counts toward no majority (I2).
      const bool has_failed =
          state == "down" || state == "hung" || (disks_[disk].ok() && !disks_[disk]->is_caught_up());
      if (has_failed &&
          (find_disk_state(disk) == nullptr || !cluster::is_unstarted_disk(membership_->view, disk)))
        failed_groups.insert(server.failure_group);
      if (disks_[disk].ok()) add_metadata_problem(server.name, disks_[disk]->metadata_usage());
      const uint64_t unreadable_count = disks_[disk].ok() ? disks_[disk]->unreadable_sector_count() : 0;
      if (unreadable_count > 0) {
        add_problem(fmt::format("block server {} has {} unreadable sectors; run `gyrefs scrub`", server.name,
                                unreadable_count));
      }
      const bool has_latency = membership_.ok() && state != "down" && !survey.is_waiting(disk);
      const bool has_usage = space_.ok() && disk < static_cast<DiskId>(space_->disks_size());
      report_["disks"].push_back(
          {{"name", server.name},
           {"address", server.address.to_string()},
           {"failure_group", server.failure_group},
           {"state", state},
           {"latency_seconds", has_latency ? encode_seconds(membership_->disk_latencies[disk]) : Json()},
           {"unreadable_sector_count", disks_[disk].ok() ? Json(unreadable_count) : Json()},
           {"capacity_bytes", has_usage ? Json(space_->disks(disk).capacity_bytes()) : Json()},
           {"used_bytes", has_usage ? Json(space_->disks(disk).used_bytes()) : Json()},
           {"metadata_replica_count", membership_.ok() ? Json(disk_table_.count_replicas(disk)) : Json()},
           {"metadata_capacity_bytes", nullptr},
           {"metadata_used_bytes", nullptr},
           {"version", disks_[disk].ok() ? Json(disks_[disk]->program_version()) : Json()}});
      if (!disks_[disk].ok() || survey.is_waiting(disk) || server.is_data_only) continue;
      const proto::MetadataUsage& usage = disks_[disk]->metadata_usage();
      report_["disks"].back()["metadata_capacity_bytes"] = block::get_total_capacity(usage);
      report_["disks"].back()["metadata_used_bytes"] = block::get_total_used_bytes(usage);
    }
    if (survey.has_metadata_loss()) add_critical_problem(describe_metadata_loss(config_));
    if (survey.needs_salvage()) add_critical_problem(std::string(fsck::kDamagedMetadataMessage));
    report_["placement_groups"] = {
        {"count", disk_table_.groups.size()},
        {"moving_count", std::ranges::count_if(disk_table_.groups,
                                               [](const auto& group) { return group.move.has_value(); })}};
    report_["fault_tolerance"] = config_.fault_tolerance;
    report_["effective_fault_tolerance"] = splits_.fault_tolerance;
    report_["failed_group_count"] = membership_.ok() ? Json(failed_groups.size()) : Json();
    if (survey.is_admission_blocked(config_)) {
      add_critical_problem(survey.describe_blocked_admission(config_));
    } else if (failed_groups.size() > config_.fault_tolerance) {
      add_critical_problem(fmt::format("{} failure groups have failed, and fault_tolerance is {}",
                                       failed_groups.size(), config_.fault_tolerance));
    }
  }

  void add_damage(const cluster::DamageReport& damage) {
    report_["damage"] = {{"needs_repair", !damage.is_empty()},
                         {"object_count", damage.damaged_objects.size()},
                         {"log_count", damage.damaged_logs.size()}};
    for (const std::string& problem : damage.list_problems()) add_critical_problem(problem);
  }

  void add_space() {
    const cluster::ClusterView& view = membership_->view;
    if (!space_.ok() && view.damage.is_region_table_damaged() && !cluster::find_failed_groups(view).empty())
      add_critical_problem(std::string(space::kSalvageWaitMessage));
    if (!space_.ok()) return add_problem("the leader does not report the capacity and redundancy");
    const proto::SpaceUsageReply& usage = space_->usage();
    const auto encode_estimate = [](uint64_t seconds) { return seconds == 0 ? Json() : Json(seconds); };
    report_["capacity"] = {{"total_bytes", usage.total_bytes()}, {"free_bytes", usage.free_bytes()}};
    report_["repair"] = {{"region_count", space_->region_count()},
                         {"degraded_region_count", space_->degraded_region_count()},
                         {"backlog_bytes", space_->repair_backlog_bytes()},
                         {"remaining_seconds", encode_estimate(space_->repair_remaining_seconds())},
                         {"repaired_bytes", space_->repaired_bytes()},
                         {"lost_bytes", space_->lost_bytes()}};
    report_["rebalance"] = {{"backlog_bytes", space_->rebalance_backlog_bytes()},
                            {"remaining_seconds", encode_estimate(space_->rebalance_remaining_seconds())},
                            {"moved_bytes", space_->moved_bytes()},
                            {"compaction_region_count", space_->compaction_region_count()}};
    if (space_->lost_bytes() > 0) {
      add_critical_problem(
          fmt::format("{} of file data cannot be recovered", format_bytes(space_->lost_bytes())));
    }
    if (space_->repair_backlog_bytes() > 0) {
      add_problem(fmt::format("{} of file data await repair", format_bytes(space_->repair_backlog_bytes())));
    }
    if (usage.free_bytes() < usage.total_bytes() / 100 * kLowFreeSpacePercent) {
      add_problem(fmt::format("less than {}% of the capacity is free", kLowFreeSpacePercent));
    }
  }

  const AdminClient client_;
  const Config& config_;
  const Duration timeout_;
  Result<cluster::MembershipStatus> membership_;
  Result<proto::SpaceStatusReply> space_;
  // From the configuration if no cluster manager answers.
  DiskTable disk_table_;
  std::vector<Result<proto::BlockServerStatusReply>> disks_;
  FailureGroupSplits splits_;
  // Known only if no cluster manager answers.
  std::set<std::string> running_managers_;
  Json report_;
};

}  // namespace

Task<Json> collect_status_report(AdminClient client, Duration timeout) {
  co_return co_await StatusCollector(client, timeout).collect();
}

}  // namespace gyrefs::cli
