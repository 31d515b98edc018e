#include "fs/client/file_claims.h"

#include "fs/client/holder_calls.h"
#include "fs/snapshot/snapshot_ids.h"
#include "runtime/combinators.h"

namespace gyrefs::fs {
namespace {

token::TokenKey get_claim_key(InodeId inode, FileUse use) {
  return {inode, use == FileUse::kWrite ? token::TokenKind::kWriter : token::TokenKind::kExecutor};
}

// No node requests this token for writing, so it stays without a pin.
Task<> acquire_claim_token(const NodeContext& context, token::TokenKey key) {
  co_await context.tokens.acquire(key, token::TokenMode::kRead);
}

Task<> prefetch_open_token(const NodeContext& context, InodeId inode) {
  co_await context.tokens.acquire_if_uncontended({inode, token::TokenKind::kOpen}, token::TokenMode::kRead);
}

Task<> list_claim_holders(const NodeContext& context, token::TokenKey key, std::set<Incarnation>& holders) {
  holders = co_await context.tokens.list_holders(key, token::TokenMode::kRead);
}

// Returns true if one of `holders` has a claim for `use`.
Task<bool> recall_claims(const NodeContext& context, InodeId inode, FileUse use,
                         std::set<Incarnation> holders) {
  proto::ClaimRecall recall;
  recall.set_inode(inode);
  recall.set_is_execution(use == FileUse::kExecute);
  const auto replies = co_await context.holders.call_nodes<proto::ClaimRecallReply>(holders, recall);
  co_return std::ranges::any_of(replies, &proto::ClaimRecallReply::is_claimed);
}

// Acquires the token of `use`, and then recalls that of the other use. Returns true if a holder has a claim.
// This node must neither hold the token of `use` nor be releasing it.
Task<bool> has_conflicting_claim(const NodeContext& context, InodeId inode, FileUse use) {
  const FileUse other_use = use == FileUse::kWrite ? FileUse::kExecute : FileUse::kWrite;
  // The requests are in one message stream, so the server grants the token before it lists the holders. They
  // take the round trip that the following open would need for its token.
  std::set<Incarnation> holders;
  TaskGroup requests(context.runtime);
  requests.spawn(acquire_claim_token(context, get_claim_key(inode, use)));
  requests.spawn(list_claim_holders(context, get_claim_key(inode, other_use), holders));
  requests.spawn(prefetch_open_token(context, inode));
  co_await requests.join();
  co_return co_await recall_claims(context, inode, other_use, std::move(holders));
}

}  // namespace

Task<Result<bool>> may_have_writer(NodeContext context, InodeId inode) {
  // All readers of a checkpoint would otherwise call all its writers.
  constexpr size_t kMaxRecallCount = 4;
  std::set<Incarnation> holders;
  co_await list_claim_holders(context, get_claim_key(inode, FileUse::kWrite), holders);
  if (holders.size() > kMaxRecallCount) co_return true;
  co_return co_await recall_claims(context, inode, FileUse::kWrite, std::move(holders));
}

Task<Result<FileClaim>> claim_file(NodeContext context, InodeReference inode, FileUse use) {
  if (use == FileUse::kWrite && is_snapshot_inode(inode->id)) co_return make_error(EROFS);
  ClaimState& state = inode->get_claim_state(use);
  const token::TokenKey key = get_claim_key(inode->id, use);
  const Mutex::Permit lock = co_await state.mutex.acquire();
  while (!state.is_granted) {
    CO_RETURN_IF_ERROR(co_await context.check_deadline());
    co_await context.tokens.release(key);
    state.is_recalled = false;
    if (co_await has_conflicting_claim(context, inode->id, use)) {
      co_await context.tokens.release(key);
      co_return make_error(ETXTBSY);
    }
    state.is_granted = !state.is_recalled;
  }
  FileClaim claim = state.claim.lock();
  if (claim == nullptr) state.claim = claim = std::make_shared<FileUse>(use);
  co_return claim;
}

Task<> prefetch_write_claim(NodeContext context, InodeReference inode) {
  Task<Result<FileClaim>> request = claim_file(context, std::move(inode), FileUse::kWrite);
  request.set_call_deadline(TimePoint::max());
  (co_await request).IgnoreError();
}

FileClaimService::FileClaimService(const NodeContext& context, rpc::RpcServer& server, InodeCache& inodes)
    : context_(context), inodes_(inodes), service_(context, server) {
  service_.add_method(this, &FileClaimService::answer_recall);
  context_.holders.add_method<proto::ClaimRecall, proto::ClaimRecallReply>("claim_recall_count");
}

Task<Result<proto::ClaimRecallReply>> FileClaimService::answer_recall(const proto::ClaimRecall& recall,
                                                                      rpc::CallContext&) {
  const FileUse use = recall.is_execution() ? FileUse::kExecute : FileUse::kWrite;
  const InodeReference inode = inodes_.get(recall.inode());
  ClaimState& state = inode->get_claim_state(use);
  // A request in progress may still fail, so it is no conflict. That of an executor is awaited, and that of a
  // writer starts again, so that no two requests wait for each other.
  // The wait is bounded, because the caller would report this node as stalled at its timeout.
  const Duration timeout = LeaseTiming(context_.config).watcher_timeout / 4;
  if (use == FileUse::kExecute &&
      !co_await run_with_timeout(context_.runtime, timeout, state.mutex.acquire()))
    co_return make_error(EAGAIN, "an execution request is in progress");
  if (!state.claim.expired()) co_await inodes_.receive_closes();
  proto::ClaimRecallReply reply;
  reply.set_is_claimed(!state.claim.expired());
  if (reply.is_claimed()) co_return reply;
  state.is_granted = false;
  state.is_recalled = true;
  co_await context_.tokens.release(get_claim_key(inode->id, use));
  co_return reply;
}

}  // namespace gyrefs::fs
