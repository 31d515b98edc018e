#include "fs/client/inode_retainer.h"

#include "fs/client/file_claims.h"

namespace gyrefs::fs {
namespace {

constexpr size_t kMaxOfferDirectoryCount = 4096;

}  // namespace

InodeRetainer::InodeRetainer(const NodeContext& context, rpc::RpcServer& server, InodeCache& inodes)
    : context_(context), inodes_(inodes), tasks_(context.tasks), service_(context, server) {
  service_.add_method(this, &InodeRetainer::handle_retention);
}

Task<> InodeRetainer::retain_inode(Retention retention) {
  const auto pinned = std::make_shared<Event>();
  tasks_.spawn(hold_open_token(retentions_.insert(retentions_.end(), std::move(retention)), pinned));
  co_await pinned->wait();
}

std::shared_ptr<void> InodeRetainer::register_creation(uint64_t request_id, std::shared_ptr<Event> released) {
  creations_[request_id] = std::move(released);
  return {nullptr, [this, request_id](void*) { creations_.erase(request_id); }};
}

Task<> InodeRetainer::prepare_creation(InodeId directory, proto::DirectoryChangeRequest::Create& creation,
                                       std::shared_ptr<Event> released) {
  if (offers_.size() >= kMaxOfferDirectoryCount) offers_.clear();
  const auto [offer, is_first] = offers_.try_emplace(directory, 0);
  creation.set_is_retained(true);
  // A node that creates one file in the directory needs no offer.
  creation.set_requests_offer(!is_first);
  creation.set_retained_inode(std::exchange(offer->second, 0));
  if (creation.retained_inode() == 0 || !GYREFS_GUARD(offered_inode_retention)) co_return;
  Retention retention{creation.retained_inode(), std::move(released)};
  co_await retain_inode(std::move(retention));
}

void InodeRetainer::record_offer(InodeId directory, InodeId offered_inode) {
  if (offered_inode == 0) return;
  offers_[directory] = offered_inode;
  tasks_.spawn(prefetch_write_claim(context_, inodes_.get(offered_inode)));
}

Task<> InodeRetainer::hold_open_token(std::list<Retention>::iterator retention,
                                      std::shared_ptr<Event> pinned) {
  const InodeReference inode = inodes_.get(retention->inode);
  const token::TokenPin pin =
      co_await context_.tokens.acquire(inode->get_key(token::TokenKind::kOpen), token::TokenMode::kRead);
  pinned->set();
  co_await retention->released->wait();
  retentions_.erase(retention);
}

Task<Result<proto::RetainInodeReply>> InodeRetainer::handle_retention(
    const proto::RetainInodeRequest& request, rpc::CallContext& call) {
  const auto creation = creations_.find(request.request_id());
  // The request has ended, so the metanode refuses this attempt, or finds its stored result.
  if (creation == creations_.end()) co_return proto::RetainInodeReply();
  // The claim and the open token take one round trip together. A local metanode has requested both.
  if (call.caller != context_.membership.get_incarnation())
    tasks_.spawn(prefetch_write_claim(context_, inodes_.get(request.inode())));
  Retention retention{request.inode(), creation->second};
  co_await retain_inode(std::move(retention));
  co_return proto::RetainInodeReply();
}

}  // namespace gyrefs::fs
