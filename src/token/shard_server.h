#pragma once

#include <list>
#include <set>

#include "token/message_streams.h"
#include "token/unreplayed_inodes.h"
#include "token/waiter_list.h"

namespace gyrefs::token {

// Rebuilds the shards that this incarnation is assigned, and defers each request until no member can hold an
// unknown token that conflicts with it (I13). Claims and releases are delivered at once.
class ShardServer {
 public:
  class Handler {
   public:
    virtual ~Handler() = default;

    virtual void handle_message(Incarnation client, const TokenMessage& message) = 0;
    virtual void handle_view_change() = 0;
    // Returns the state in which a dead member loses its tokens of `kind`, or its locks.
    virtual cluster::MemberState get_release_state(TokenKind kind) const = 0;
    // True if a member that has reached that state keeps them while it is lapsed.
    virtual bool is_kept_during_lapse(TokenKind kind) const = 0;
    // True if `request` waits for the end of the lapse of `member`, which has not reported.
    virtual bool waits_for_lapse(Incarnation member, const TokenMessage& request) const = 0;
  };

  ShardServer(const Environment& environment, cluster::Membership& membership, rpc::RpcServer& server,
              StreamEndpoint endpoint, Handler& handler);

  void send(Incarnation client, TokenMessage message) { streams_.send(client, std::move(message)); }
  void send_grant(Incarnation client, const TokenMessage& request, Range range);
  bool is_active(Incarnation client) const { return streams_.is_active(client); }
  // True if `client` is dead and its recovery has reached the release of `kind` (I12).
  bool is_released(Incarnation client, TokenKind kind) const;
  // True if a lapsed member may have tokens or locks of `inode` that this server does not know.
  bool has_unreported_lapse(InodeId inode) const;
  std::vector<WaiterDescription> list_deferred_requests() const;
  // Returns the number of token shards for which this server knows every token of `client`.
  size_t count_reported_shards(Incarnation client) const;
  // A rebuild then waits for the write replay of those members only in requests for those inodes.
  void set_unreplayed_inodes(UnreplayedInodes unreplayed);

 private:
  struct DeferredRequest {
    Incarnation client;
    TokenMessage message;
    TimePoint arrival_time;
  };

  struct Shard {
    bool is_assigned = false;
    std::set<Incarnation> unreported_members;
    // The lowest state among unreported_members, once the shard is assigned.
    cluster::MemberState rebuild_state = cluster::MemberState::kActive;
    std::list<DeferredRequest> deferred_requests;
  };

  Task<> watch_view();
  void start_rebuild(uint32_t shard_index);
  void advance_rebuild(Shard& shard);
  void serve_deferred_requests(Shard& shard);
  // True if no token that the unreported `member` may hold delays `request`, apart from a lapse.
  bool has_passed_release(Incarnation member, const TokenMessage& request) const;
  bool can_serve(const Shard& shard, const TokenMessage& request) const;
  void answer_view_barriers();
  void receive_message(Incarnation client, const TokenMessage& message);

  Environment environment_;
  cluster::Membership& membership_;
  Handler& handler_;
  std::vector<Shard> shards_;
  std::list<std::pair<Incarnation, TokenMessage>> view_barriers_;
  UnreplayedInodes unreplayed_;
  // Of the last view that the handler has applied.
  Epoch handled_epoch_ = 0;
  MessageStreams streams_;
  TaskGroup tasks_;
};

}  // namespace gyrefs::token
