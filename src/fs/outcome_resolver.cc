#include "fs/outcome_resolver.h"

#include "fs/client/metanode_client.h"
#include "runtime/combinators.h"
#include "storage/recovery_log.h"

namespace gyrefs::fs {
namespace {

using OutcomeState = ChangeOutcome::State;

Task<> resolve_logged_changes(const NodeContext& context, block::KeySpace ring, Incarnation owner,
                              std::vector<std::shared_ptr<ChangeOutcome>> outcomes) {
  // Epoch 0 supersedes no header, so this only reads the seal of the recovery.
  const storage::SealedLog log =
      co_await storage::seal_log(context, context.blocks, ring, owner, /*epoch=*/0);
  for (const auto& outcome : outcomes) {
    const bool is_replayed = outcome->sequence <= log.base_position + log.records.size();
    outcome->state = !log.status.ok() ? OutcomeState::kUnknown
                     : is_replayed    ? OutcomeState::kApplied
                                      : OutcomeState::kWithoutEffect;
  }
}

Task<> resolve_request(const NodeContext& context, InodeReference inode,
                       std::shared_ptr<ChangeOutcome> outcome) {
  proto::GetSenderStateRequest request;
  request.set_sender(outcome->incarnation);
  const auto reply = co_await call_metanode<proto::SenderState>(context, *inode, request);
  // The sender's open token prevents a deletion, so this one has preceded the request.
  if (has_error(reply, ESTALE)) co_return outcome->end_request(/*is_applied=*/false);
  if (!reply.ok() || reply->request_sequence() > outcome->sequence) {
    outcome->state = OutcomeState::kUnknown;
    co_return;
  }
  outcome->end_request(reply->request_sequence() == outcome->sequence && reply->error_code() == 0,
                       reply->result(),
                       {reply->moved_directories().begin(), reply->moved_directories().end()});
}

}  // namespace

Task<> resolve_outcomes(const NodeContext& context, InodeCache& inodes,
                        std::vector<std::shared_ptr<ChangeOutcome>> outcomes) {
  std::map<std::pair<block::KeySpace, Incarnation>, std::vector<std::shared_ptr<ChangeOutcome>>>
      outcomes_by_log;
  std::vector<Task<>> steps;
  for (const auto& outcome : outcomes) {
    if (outcome->state == OutcomeState::kInWriteLog)
      outcomes_by_log[{block::KeySpace::kWriteLog, outcome->incarnation}].push_back(outcome);
    if (outcome->state == OutcomeState::kInMetadataLog)
      outcomes_by_log[{block::KeySpace::kMetadataLog, outcome->incarnation}].push_back(outcome);
    if (outcome->state == OutcomeState::kAtMetanode)
      steps.push_back(resolve_request(context, inodes.get(outcome->inode), outcome));
  }
  for (auto& [log, logged_outcomes] : outcomes_by_log)
    steps.push_back(resolve_logged_changes(context, log.first, log.second, std::move(logged_outcomes)));
  co_await run_all(context.runtime, std::move(steps));
}

}  // namespace gyrefs::fs
