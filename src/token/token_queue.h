#pragma once

#include <absl/container/btree_set.h>

#include "token/grant_policy.h"
#include "token/range_table.h"
#include "token/shard_server.h"

namespace gyrefs::token {

// What the queues of one token server share.
struct TokenQueueContext {
  Environment environment;
  ShardServer& shards;
  absl::btree_set<std::pair<Incarnation, TokenKey>> keys_by_holder;
  uint64_t next_waiter_id = 1;
};

// The server's state of one TokenKey: the holders, and the requests that wait for them.
//
// A waiter is blocked by earlier conflicting waiters of other nodes, and then by conflicting holders. It is
// linked to one such blocker, and is examined again only when that blocker changes.
class TokenQueue {
 public:
  TokenQueue(TokenQueueContext& context, TokenKey key);

  void handle_message(Incarnation client, const TokenMessage& message);
  // Denies the requests of dead members, and the kIfUnpinned requests that a dead holder conflicts with.
  void handle_view_change();
  void release_range(Incarnation client, Range range, TokenMode retained_mode);

  bool has_waiters() const { return !waiters_.empty(); }
  bool is_unused() const { return waiters_.empty() && holders_.empty(); }
  bool is_contended() const { return policy_.is_contended(get_time()); }

  // Counts one more check for each waiter that awaits a revoke, and calls `visit` with the holder and the
  // number of consecutive checks, which `visit` may reset.
  void check_revokes(absl::FunctionRef<void(Incarnation holder, uint32_t& check_count)> visit);
  void list_waiters(std::vector<WaiterDescription>& descriptions) const;
  void list_holders(std::vector<HolderDescription>& descriptions) const;

 private:
  struct Waiter;
  using WaiterList = boost::intrusive::list<Waiter, boost::intrusive::base_hook<ListHook>,
                                            boost::intrusive::constant_time_size<false>>;
  struct Waiter : ListHook {
    HeldRange get_required() const { return {client, request.mode, request.range}; }

    // Increases in arrival order.
    uint64_t id = 0;
    Incarnation client = kNoIncarnation;
    TokenMessage request;
    TimePoint arrival_time;
    bool is_indexed = false;
    bool has_sent_revokes = false;
    Incarnation blocking_holder = kNoIncarnation;
    uint32_t check_count = 0;
    WaiterList blocked_waiters;
  };

  struct Holder {
    GrantHistory history;
    // The held ranges for which a revoke to at most kRead, and a revoke to kNone, have been sent.
    RangeSet revoked_writes;
    RangeSet revoked_reads;
    WaiterList blocked_waiters;
  };

  void add_claim(Incarnation client, const TokenMessage& claim);
  void add_waiter(Incarnation client, const TokenMessage& request);
  void cancel_request(Incarnation client, uint64_t request_id);
  Holder& add_holder(Incarnation client);

  void examine_ready_waiters();
  void examine_waiter(Waiter& waiter);
  void wait_for_holder(Waiter& waiter, Incarnation holder);
  void block_waiter(Waiter& waiter, WaiterList& blocker_list);
  Waiter* find_earlier_conflict(const Waiter& waiter);
  bool has_dead_conflict(const Waiter& waiter) const;
  void send_revoke(Incarnation client, const Waiter& waiter);
  void grant_request(Waiter& waiter);
  void deny_request(Waiter& waiter);
  void remove_waiter(Waiter& waiter);

  IntervalIndex& get_waiter_index(TokenMode mode) {
    return mode == TokenMode::kWrite ? write_waiters_ : read_waiters_;
  }
  TimePoint get_time() const { return context_.environment.runtime.get_time(); }

  TokenQueueContext& context_;
  TokenKey key_;
  GrantPolicy policy_;
  RangeTable table_;
  std::map<Incarnation, Holder> holders_;
  std::map<uint64_t, Waiter> waiters_;
  IntervalIndex read_waiters_;
  IntervalIndex write_waiters_;
  WaiterList ready_waiters_;
};

}  // namespace gyrefs::token
