#include "cluster/record_restoration.h"

#include "base/guard.h"
#include "base/timeouts.h"
#include "block/client/disk_table_fetch.h"
#include "block/placement.h"
#include "cluster/join_queue.h"
#include "proto/block.pb.h"
#include "runtime/combinators.h"

namespace gyrefs::cluster {
namespace {

// Each expulsion stores a fence table, so fewer incarnations than this have joined without leaving a trace.
constexpr Incarnation kIncarnationMargin = 2 * JoinQueue::kMaxMemberCount;
constexpr Epoch kEpochMargin = Epoch{1} << 32;

using SurveyResult = Result<proto::SurveyMetadataReply>;

// Also adopts the server's disk table, if that is newer.
Task<SurveyResult> survey_block_server(const Environment& environment, rpc::RpcClient& rpc, Address address) {
  CO_RETURN_IF_ERROR(co_await block::fetch_disk_table_from(environment, rpc, address));
  co_return co_await rpc.call<proto::SurveyMetadataReply>(
      rpc::Peer{address}, proto::SurveyMetadataRequest(),
      {.timeout = LeaseTiming(environment.config).base_period});
}

// Surveys the block servers of `table` and of the configuration.
Task<std::map<Address, SurveyResult>> survey_block_servers(const Environment& environment,
                                                           rpc::RpcClient& rpc, const DiskTable& table) {
  std::map<Address, SurveyResult> replies;
  for (const DiskEntry& entry : table.entries) {
    if (entry.has_address()) replies.try_emplace(entry.address);
  }
  for (const BlockServerConfig& server : environment.config.block_servers) {
    if (!server.is_removed) replies.try_emplace(server.address);
  }
  std::vector<Task<SurveyResult>> calls;
  calls.reserve(replies.size());
  for (const auto& [address, reply] : replies)
    calls.push_back(survey_block_server(environment, rpc, address));
  auto results = co_await collect_all(environment.runtime, std::move(calls));
  for (size_t index = 0; auto& [address, reply] : replies) reply = std::move(results[index++]);
  co_return replies;
}

Status make_restoration_error(std::string_view reason) {
  return make_error(ClusterError::kUnavailable,
                    fmt::format("the cluster record may be lost, and is not restored because {}", reason));
}

// Without a stored table, the configuration determines only the ids of the initial disks.
Status check_disk_ids(const Config& config, const DiskTable& table) {
  if (table.epoch != 0) return {};
  for (const BlockServerConfig& server : config.block_servers) {
    if (server.is_initial() && !server.is_removed) continue;
    return make_restoration_error(
        fmt::format("no reachable block server has the disk table, which {} needs as an added, data-only or "
                    "removed disk; start every block server",
                    server.name));
  }
  return {};
}

// Each block is on f + 1 slots of its group, so the survey finds it if at most f slots do not answer.
Status check_survey_coverage(const Config& config, const DiskTable& table,
                             const std::map<Address, SurveyResult>& replies) {
  for (const auto& [address, reply] : replies) {
    if (!has_error(reply, ENODATA)) continue;
    return make_restoration_error(
        fmt::format("the block server at {} has lost its disk table: {}; start every block server",
                    address.to_string(), std::string(reply.status().message())));
  }
  const block::Placement placement(config);
  for (block::ReplicaSetId replica_set = 0; replica_set < placement.get_set_count(table); ++replica_set) {
    const PlacementGroup& group = placement.get_group(table, replica_set);
    std::vector<std::string_view> unreachable_names;
    const auto record_if_unreachable = [&](DiskId disk) {
      const auto reply = replies.find(table.entries.at(disk).address);
      if (reply != replies.end() && reply->second.ok()) return false;
      unreachable_names.emplace_back(table.entries[disk].name);
      return true;
    };
    for (const ReplicaSlot& slot : group.slots) {
      // The target of a move may lack blocks of its source.
      if (!record_if_unreachable(slot.disk) && group.move && group.move->target == slot.disk)
        record_if_unreachable(group.move->source);
    }
    if (unreachable_names.size() <= config.fault_tolerance) continue;
    return make_restoration_error(fmt::format("{} of placement group {} do not answer",
                                              fmt::join(unreachable_names, ", "), replica_set));
  }
  return {};
}

proto::SurveyMetadataReply merge_survey_replies(const std::map<Address, SurveyResult>& replies) {
  proto::SurveyMetadataReply survey;
  for (const auto& [address, reply] : replies) {
    if (!reply.ok()) continue;
    survey.set_max_epoch(std::max(survey.max_epoch(), reply->max_epoch()));
    survey.set_max_incarnation(std::max(survey.max_incarnation(), reply->max_incarnation()));
    if (reply->stamp().epoch() > survey.stamp().epoch()) *survey.mutable_stamp() = reply->stamp();
    survey.mutable_log_owners()->MergeFrom(reply->log_owners());
  }
  return survey;
}

// A repair has merged the replicas of the record without a leader, which could have expelled the nodes first.
// Their caches and logs may refer to metadata that is lost. Returns true if one was active.
bool expel_nodes(ClusterView& view) {
  bool has_active_node = false;
  for (auto& [incarnation, member] : view.members) {
    if (member.role != MemberRole::kNode || member.state != MemberState::kActive) continue;
    member.state = MemberState::kExpelled;
    has_active_node = true;
  }
  return has_active_node;
}

}  // namespace

Task<Status> restore_cluster_record(const Environment& environment, rpc::RpcClient& rpc, Epoch table_epoch,
                                    RecordValue& record) {
  ClusterView& view = record.view;
  const DiskTable& known_table = environment.disk_directory.get_table();
  const bool is_table_outdated = view.disk_table.epoch < known_table.epoch;
  DiskTable table = is_table_outdated ? known_table : view.disk_table;
  table.apply_config(environment.config);
  const auto replies = co_await survey_block_servers(environment, rpc, table);
  // A newer table may name other replicas of the record, and further block servers.
  if (known_table.epoch > std::max(table_epoch, view.disk_table.epoch)) {
    co_return make_restoration_error(
        fmt::format("it must be read again with the disk table of epoch {}", known_table.epoch));
  }
  CO_RETURN_IF_ERROR(check_disk_ids(environment.config, table));
  CO_RETURN_IF_ERROR(check_survey_coverage(environment.config, table, replies));
  const proto::SurveyMetadataReply survey = merge_survey_replies(replies);
  const bool is_outdated = view.epoch == 0 || is_table_outdated || survey.max_epoch() > view.epoch ||
                           survey.max_incarnation() >= view.next_incarnation;
  const Incarnation first_unknown_incarnation = view.next_incarnation;
  view.epoch = std::max({view.epoch, table.epoch, survey.max_epoch()}) + kEpochMargin;
  view.next_incarnation = std::max(view.next_incarnation, survey.max_incarnation()) + kIncarnationMargin;
  const bool has_expelled_nodes =
      record.may_be_outdated && GYREFS_GUARD(restoration_expulsion) && expel_nodes(view);
  // Nothing is fenced or granted until this member is expelled, when the lease of every unknown or expelled
  // one has ended.
  if (is_outdated || has_expelled_nodes) view.members[view.next_incarnation++] = {.name = "unknown"};
  if (survey.stamp().epoch() > view.stamp.epoch && GYREFS_GUARD(restored_stamp))
    view.stamp = block::decode_stamp(survey.stamp());
  if (!is_outdated) co_return Status();

  environment.count_event("probe_cluster_record_restored");
  environment.logger.error("the cluster record was lost or outdated, and is restored from the block servers");
  record.owner = kUnknownCandidate;
  if (table.epoch != 0) {
    // The new epoch supersedes any later table that only unreachable block servers have.
    table.epoch = view.epoch;
    view.disks.resize(table.entries.size());
    view.disk_table = std::move(table);
  }
  // The role makes the leader replay each of these logs before it opens the region table.
  for (const Incarnation owner : survey.log_owners()) {
    if (owner < first_unknown_incarnation) continue;
    view.members[owner] = {.name = "unknown", .role = MemberRole::kManager, .state = MemberState::kExpelled};
  }
  DamageReport damage{.needs_repair = true};
  // The logs of unknown members may have been lost with the record.
  if (record.has_total_loss) {
    damage.suspect_epoch = view.epoch;
    damage.are_all_inodes_suspect = true;
  }
  view.damage.merge(damage);
  co_return Status();
}

}  // namespace gyrefs::cluster
