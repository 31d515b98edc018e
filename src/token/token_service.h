#pragma once

#include "token/token_queue.h"

namespace gyrefs::token {

// The token half of a TokenServer: one TokenQueue for each key in use, the release of dead members' tokens,
// and the detection of stalled holders.
class TokenService : ShardServer::Handler {
 public:
  TokenService(const Environment& environment, cluster::Membership& membership, rpc::RpcServer& server);

  std::vector<WaiterDescription> list_waiters() const;
  std::vector<HolderDescription> list_holders(InodeId inode) const;
  // Returns the inodes of which `holder` has a data write token or the metanode token.
  std::set<InodeId> list_writable_inodes(Incarnation holder) const;
  size_t count_reported_shards(Incarnation holder) const { return shards_.count_reported_shards(holder); }
  void set_unreplayed_inodes(UnreplayedInodes unreplayed) {
    shards_.set_unreplayed_inodes(std::move(unreplayed));
  }

 private:
  void handle_message(Incarnation client, const TokenMessage& message) override;
  void handle_view_change() override;
  cluster::MemberState get_release_state(TokenKind kind) const override;
  bool is_kept_during_lapse(TokenKind kind) const override;
  bool waits_for_lapse(Incarnation, const TokenMessage&) const override { return false; }

  void release_dead_holders();
  // Runs `update` on the queue of `key`, which is created and deleted as needed.
  void update_queue(TokenKey key, absl::FunctionRef<void(TokenQueue&)> update);
  Task<> run_periodic_checks();
  void check_stalled_holders();

  Environment environment_;
  cluster::Membership& membership_;
  ShardServer shards_;
  TokenQueueContext context_;
  std::map<TokenKey, TokenQueue> queues_;
  std::set<TokenKey> keys_with_waiters_;
  // Queues that are kept only because their file is still contended.
  std::set<TokenKey> unused_keys_;
  // The holders that have answered a probe since the last check.
  std::set<Incarnation> waiting_holders_;
  bool is_checking_ = false;
  TaskGroup tasks_;
};

}  // namespace gyrefs::token
