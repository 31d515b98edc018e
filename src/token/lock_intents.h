#pragma once

#include "token/lock_client.h"
#include "token/shard_client.h"

// An intent is an upper bound of the modes of one node's locks on one file. Every manager has a copy, so one
// that takes over a shard knows which requests must wait for a lapsed node. See docs/internals/lapses.md.
namespace gyrefs::token {

using LockedFile = std::pair<InodeId, LockFamily>;

// The intents of this node.
class IntentClient {
 public:
  // `has_owner` is true for a file on which this node holds or requests a lock.
  IntentClient(const Environment& environment, cluster::Membership& membership, ShardClient& shards,
               std::function<bool(LockedFile)> has_owner);

  // Returns once each manager that could take over the shard of `file` has an intent for `mode`, or does not
  // take its intents of this node for complete. The caller then adds its owner without suspending.
  Task<> declare_intent(LockedFile file, TokenMode mode);
  void handle_confirmation(const TokenMessage& confirmation);

 private:
  struct Intent {
    TokenMode mode = TokenMode::kNone;
    // The request_id of the message that has raised `mode`.
    uint64_t request_id = 0;
    bool is_recently_used = false;
  };

  void send_intent(Incarnation manager, LockedFile file, const Intent& intent);
  bool is_confirmed(InodeId inode, const Intent& intent) const;
  Task<> add_manager(Incarnation manager);
  Task<> watch_managers();
  Task<> remove_unused_intents();

  Runtime& runtime_;
  cluster::Membership& membership_;
  ShardClient& shards_;
  const std::function<bool(LockedFile)> has_owner_;
  const Duration probe_timeout_;
  const bool can_lapse_;
  std::map<LockedFile, Intent> intents_;
  uint64_t last_request_id_ = 0;
  // For each manager that has been sent kIntentsComplete, the last request_id that needs no confirmation.
  std::map<Incarnation, uint64_t> confirmed_ids_;
  Condition confirmed_;
  TaskGroup tasks_;
};

// One manager's copy of the intents of all nodes. It stores a filter of those of each lapsed node in the
// cluster record, for the managers that join later.
class IntentTable {
 public:
  IntentTable(const Environment& environment, cluster::Membership& membership);

  // Applies a kIntent or a kIntentsComplete.
  void apply_message(Incarnation client, const TokenMessage& message);
  void remove_clients(const std::function<bool(Incarnation)>& is_removed);
  // False if no lock of the lapsed member `client` can conflict with `request`.
  bool may_conflict(Incarnation client, const TokenMessage& request) const;

 private:
  struct ClientIntents {
    bool is_complete = false;
    std::map<LockedFile, TokenMode> modes;
  };

  // Returns nullptr unless this manager has all intents of `client`.
  const ClientIntents* find_complete_intents(Incarnation client) const;
  Task<> store_lock_filters();

  Runtime& runtime_;
  cluster::Membership& membership_;
  std::map<Incarnation, ClientIntents> clients_;
  TaskGroup tasks_;
};

}  // namespace gyrefs::token
