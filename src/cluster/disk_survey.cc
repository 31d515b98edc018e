#include "cluster/disk_survey.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <numeric>

#include "base/timeouts.h"
#include "block/client/disk_table_fetch.h"
#include "block/placement.h"

namespace gyrefs::cluster {
namespace {

constexpr size_t kSampledDiskCount = 32;

// Adds the entries and placement groups that follow from `config`, if `table` has none.
DiskTable complete_table(const Config& config, DiskTable table) {
  if (table.entries.empty()) {
    table.apply_config(config);
    for (DiskId disk = 0; disk < table.entries.size(); ++disk) {
      if (config.block_servers[disk].is_removed) table.entries[disk].phase = DiskPhase::kRemoved;
    }
  }
  if (table.groups.empty()) table.groups = block::Placement(config).get_groups(table);
  return table;
}

const PlacementGroup& find_record_group(const DiskTable& table) {
  return table.groups.at(block::get_replica_set(block::KeySpace::kClusterRecord, 0, table.groups.size()));
}

}  // namespace

const PlacementGroup& DiskSurvey::get_record_group() const { return find_record_group(table); }

bool DiskSurvey::has_waiting_disk() const {
  return !list_disks(std::bind_front(&DiskSurvey::is_waiting, this)).empty();
}

bool DiskSurvey::needs_admission(DiskId disk) const {
  return is_waiting(disk) && replies[disk]->wait().cause() != proto::DiskWait::UNCONFIRMED;
}

bool DiskSurvey::has_diverged_disk() const {
  return std::ranges::any_of(replies, [](const auto& reply) {
    return reply.ok() && reply->wait().cause() == proto::DiskWait::DIVERGED;
  });
}

bool DiskSurvey::needs_salvage() const {
  return std::ranges::any_of(replies, [](const auto& reply) { return reply.ok() && reply->needs_salvage(); });
}

bool DiskSurvey::has_metadata_loss() const {
  return std::ranges::any_of(replies,
                             [](const auto& reply) { return reply.ok() && reply->has_metadata_loss(); });
}

std::vector<DiskId> DiskSurvey::list_disks(const DiskPredicate& predicate) const {
  std::vector<DiskId> disks;
  for (DiskId disk = 0; disk < table.entries.size(); ++disk) {
    if (table.entries[disk].phase != DiskPhase::kRemoved && predicate(disk)) disks.push_back(disk);
  }
  return disks;
}

std::set<std::string> DiskSurvey::list_failure_groups(const DiskPredicate& predicate) const {
  std::set<std::string> groups;
  for (const DiskId disk : list_disks(predicate)) groups.insert(table.entries[disk].failure_group);
  return groups;
}

std::string DiskSurvey::join_disk_names(const DiskPredicate& predicate) const {
  std::vector<std::string_view> names;
  for (const DiskId disk : list_disks(predicate)) names.emplace_back(table.entries[disk].name);
  return fmt::to_string(fmt::join(names, ", "));
}

bool DiskSurvey::is_admission_blocked(const Config& config) const {
  if (has_diverged_disk()) return true;
  return has_waiting_disk() &&
         list_failure_groups(std::bind_front(&DiskSurvey::has_failed, this)).size() > config.fault_tolerance;
}

bool DiskSurvey::has_too_many_waiting_disks(const Config& config) const {
  const auto is_waiting_with_metadata = [this](DiskId disk) {
    return needs_admission(disk) && table.count_replicas(disk) > 0;
  };
  return has_diverged_disk() || list_failure_groups(is_waiting_with_metadata).size() > config.fault_tolerance;
}

std::string DiskSurvey::describe_blocked_admission(const Config& config) const {
  std::vector<std::string> descriptions;
  for (const DiskId disk : list_disks(std::bind_front(&DiskSurvey::is_waiting, this))) {
    descriptions.push_back(
        fmt::format("{} ({})", table.entries[disk].name, describe_wait_cause(replies[disk]->wait().cause())));
  }
  std::string remedy =
      describe_admission_refusal(config, list_failure_groups(std::bind_front(&DiskSurvey::has_failed, this)));
  if (list_disks(std::bind_front(&DiskSurvey::needs_admission, this)).empty()) remedy = kUnconfirmedMessage;
  if (has_diverged_disk()) remedy = kDivergenceMessage;
  return fmt::format("disks wait for admission: {}; {}", fmt::join(descriptions, ", "), remedy);
}

std::string_view describe_wait_cause(proto::DiskWait::Cause cause) {
  switch (cause) {
    case proto::DiskWait::BLANK:
      return "blank";
    case proto::DiskWait::OUTDATED:
      return "outdated";
    case proto::DiskWait::UNCONFIRMED:
      return "unconfirmed";
    case proto::DiskWait::DIVERGED:
      return "diverged";
    default:
      return "waiting";
  }
}

std::string describe_admission_refusal(const Config& config, const std::set<std::string>& failed_groups) {
  return fmt::format(
      "{} failure groups are blank, outdated or down ({}), but fault_tolerance is {}. Start the block "
      "servers "
      "that are down, wait for each rebuild in progress, and put back any disk that was swapped by mistake. "
      "If those disks are lost, run gyrefs "
      "fsck --repair, which makes the loss final",
      failed_groups.size(), fmt::join(failed_groups, ", "), config.fault_tolerance);
}

Task<DiskSurvey> survey_disks(Environment environment, rpc::RpcClient& rpc, DiskTable table,
                              Duration timeout) {
  table = complete_table(environment.config, std::move(table));
  const proto::BlockServerStatusRequest request;
  auto replies = co_await call_block_servers<proto::BlockServerStatusReply>(environment.runtime, rpc, table,
                                                                            request, timeout);
  co_return DiskSurvey{std::move(table), std::move(replies)};
}

Task<DiskSurvey> survey_known_disks(Environment environment, rpc::RpcClient& rpc) {
  co_await block::fetch_disk_table(environment, rpc, environment.runtime.get_random_number());
  co_return co_await survey_disks(environment, rpc, environment.disk_directory.get_table(),
                                  LeaseTiming(environment.config).peer_timeout);
}

Task<DiskSurvey> survey_disk_sample(Environment environment, rpc::RpcClient& rpc) {
  const DiskDirectory& directory = environment.disk_directory;
  co_await block::fetch_disk_table(environment, rpc, environment.runtime.get_random_number());
  DiskTable table = complete_table(environment.config, directory.get_table());
  const PlacementGroup& record_group = find_record_group(table);
  std::vector<DiskId> disks(table.entries.size());
  std::iota(disks.begin(), disks.end(), 0);
  std::ranges::partition(
      disks, [&](DiskId disk) { return directory.is_unavailable(disk) || record_group.has_disk(disk); });
  for (size_t index = kSampledDiskCount; index < disks.size(); ++index)
    table.entries[disks[index]] = {.phase = DiskPhase::kRemoved};
  co_return co_await survey_disks(environment, rpc, std::move(table),
                                  LeaseTiming(environment.config).peer_timeout);
}

}  // namespace gyrefs::cluster
