#include "cluster/record_restoration.h"

#include "cluster/join_queue.h"
#include "proto/block.pb.h"
#include "runtime/combinators.h"

namespace gyrefs::cluster {
namespace {

// Each expulsion stores a fence table, so fewer incarnations than this have joined without leaving a trace.
constexpr Incarnation kIncarnationMargin = 2 * JoinQueue::kMaxMemberCount;
constexpr Epoch kEpochMargin = Epoch{1} << 32;
// No process has this id, because candidate ids are odd.
constexpr CandidateId kUnknownCandidate = 2;

Task<Result<proto::SurveyMetadataReply>> survey_block_servers(const Environment& environment,
                                                              rpc::RpcClient& rpc) {
  const Config& config = environment.config;
  std::vector<Task<Result<proto::SurveyMetadataReply>>> calls;
  calls.reserve(config.block_servers.size());
  for (const BlockServerConfig& server : config.block_servers) {
    calls.push_back(rpc.call<proto::SurveyMetadataReply>(
        rpc::Peer{server.address}, proto::SurveyMetadataRequest(), {.timeout = config.lease_duration}));
  }
  const auto replies = co_await collect_all(environment.runtime, std::move(calls));
  proto::SurveyMetadataReply survey;
  std::set<std::string> silent_groups;
  for (size_t index = 0; index < replies.size(); ++index) {
    if (!replies[index].ok()) {
      if (!config.block_servers[index].is_data_only && !config.block_servers[index].is_removed)
        silent_groups.insert(config.block_servers[index].failure_group);
      continue;
    }
    survey.set_max_epoch(std::max(survey.max_epoch(), replies[index]->max_epoch()));
    survey.set_max_incarnation(std::max(survey.max_incarnation(), replies[index]->max_incarnation()));
    survey.mutable_log_owners()->MergeFrom(replies[index]->log_owners());
  }
  if (silent_groups.size() <= config.fault_tolerance) co_return survey;
  co_return make_error(ClusterError::kUnavailable,
                       fmt::format("{} failure groups do not answer the survey", silent_groups.size()));
}

}  // namespace

Task<Status> restore_cluster_record(const Environment& environment, rpc::RpcClient& rpc,
                                    RecordValue& record) {
  CO_ASSIGN_OR_RETURN(const proto::SurveyMetadataReply survey,
                      co_await survey_block_servers(environment, rpc));
  ClusterView& view = record.view;
  const bool is_outdated =
      view.epoch == 0 || survey.max_epoch() > view.epoch || survey.max_incarnation() >= view.next_incarnation;
  const Incarnation first_unknown_incarnation = view.next_incarnation;
  view.epoch = std::max(view.epoch, survey.max_epoch()) + kEpochMargin;
  view.next_incarnation = std::max(view.next_incarnation, survey.max_incarnation()) + kIncarnationMargin;
  if (!is_outdated) co_return Status();

  environment.count_event("probe_cluster_record_restored");
  environment.logger.error("the cluster record was lost or outdated, and is restored from the block servers");
  record.owner = kUnknownCandidate;
  // The role makes the leader replay each of these logs before it opens the region table.
  for (const Incarnation owner : survey.log_owners()) {
    if (owner < first_unknown_incarnation) continue;
    view.members[owner] = {.name = "unknown", .role = MemberRole::kManager, .state = MemberState::kExpelled};
  }
  // Nothing is fenced or granted until this member is expelled, when the lease of every unknown one has
  // ended.
  view.members[view.next_incarnation++] = {.name = "unknown"};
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
