#pragma once

#include "base/guard.h"
#include "token/lock_intents.h"
#include "token/range_table.h"
#include "token/revocable_locks.h"
#include "token/shard_server.h"

namespace gyrefs::token {

// The lock half of a TokenServer. kAcquire only raises an owner's mode and kRelease only lowers it, so a
// client never holds more than its server knows.
class LockService : ShardServer::Handler {
 public:
  LockService(const Environment& environment, cluster::Membership& membership, rpc::RpcServer& server);

  std::vector<WaiterDescription> list_waiters() const;

 private:
  using FileKey = RevocableLocks::FileKey;
  using OwnerKey = RevocableLocks::OwnerKey;

  static constexpr size_t kMaxRevocableRangeCount = 100'000;

  struct Owner {
    OwnerKey key;
    uint32_t process_id = 0;
    bool is_description_lock = false;
  };

  // A request that does not wait, and whose answer depends on whether `holder` has been closed.
  struct CloseCheck {
    Incarnation client;
    TokenMessage request;
    OwnerKey holder;
    TimePoint deadline;
  };

  struct Waiter {
    Incarnation client;
    TokenMessage request;
    TimePoint arrival_time;
    // Set once only earlier waiters have blocked the request.
    std::optional<TimePoint> overtake_time;
    // The holder through which the request was last seen in a cycle, or 0.
    HolderId cycle_holder = 0;
  };

  struct File {
    // An owner without locks has the id 0.
    HeldRange describe_request(Incarnation client, const TokenMessage& request) const;
    void add_lock(Incarnation client, const TokenMessage& request);
    void release_lock(OwnerKey owner, Range range, TokenMode retained_mode);
    void erase_waiters_if(absl::FunctionRef<bool(Waiter&)> predicate);
    bool is_unused() const { return owners.empty() && waiters.empty() && !has_timer && !is_scan_scheduled; }

    RangeTable table;
    std::map<OwnerKey, HolderId> owner_ids;
    std::map<HolderId, Owner> owners;
    HolderId next_owner_id = 1;
    // In the order of their arrival.
    std::list<Waiter> waiters;
    // By client and request id.
    std::map<std::pair<Incarnation, uint64_t>, std::list<Waiter>::iterator> waiter_index;
    bool has_timer = false;
    bool is_scan_scheduled = false;
  };

  void handle_message(Incarnation client, const TokenMessage& message) override;
  void handle_view_change() override;
  cluster::MemberState get_release_state(TokenKind) const override {
    return cluster::MemberState::kRecovered;
  }
  bool is_kept_during_lapse(TokenKind) const override { return GYREFS_GUARD(lapsed_lock); }
  bool waits_for_lapse(Incarnation member, const TokenMessage& request) const override {
    return intents_.may_conflict(member, request) && GYREFS_GUARD(lapsed_lock_rebuild);
  }

  void add_request(File& file, Incarnation client, const TokenMessage& request);
  // Answers the cancelled request. Returns false if it is no waiter.
  bool cancel_waiter(File& file, Incarnation client, uint64_t request_id);
  // Answers a kFindConflict, or a kAcquire that does not wait. `checked_holder` is known to be open.
  void answer_request(File& file, Incarnation client, const TokenMessage& request,
                      std::optional<OwnerKey> checked_holder = {});
  // Answers a kAcquire with kReclaim. Returns false if one of its holders is not recovered yet.
  bool try_to_answer_reclaim(Incarnation client, const TokenMessage& request);
  void finish_close_check(uint64_t check_id);
  Task<> expire_close_checks();
  void forward_deadlock_probe(File& file, Incarnation client, const TokenMessage& message);
  // Starts a search for the next cycle if `waiter` has got another oldest holder than its cycle_holder.
  void trigger_deadlock_probe(File& file, Waiter& waiter);
  void grant_request(File& file, Incarnation client, const TokenMessage& request);
  void send_conflict(const File& file, Incarnation client, const TokenMessage& request);
  // Grants what can be granted, and deletes the file's entry if it is unused.
  void serve_waiters(FileKey key);
  Task<> serve_waiters_later(FileKey key);
  // serve_waiters visits every waiter, so all messages of one turn of the event loop share one call.
  void schedule_waiter_scan(FileKey key);
  Task<> run_waiter_scan(FileKey key);

  Environment environment_;
  ShardServer shards_;
  IntentTable intents_;
  std::map<FileKey, File> files_;
  RevocableLocks revocable_locks_{kMaxRevocableRangeCount};
  std::list<std::pair<Incarnation, TokenMessage>> deferred_reclaims_;
  std::map<uint64_t, CloseCheck> close_checks_;
  uint64_t next_check_id_ = 1;
  bool has_check_timer_ = false;
  TaskGroup tasks_;
};

}  // namespace gyrefs::token
