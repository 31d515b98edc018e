#pragma once

#include <list>
#include <map>

#include "fixtures/cluster_fixture.h"
#include "token/lock_client.h"
#include "token/mode_ranges.h"
#include "token/token_client.h"

namespace gyrefs::token {

// Checks mutual exclusion. A node uses a token range from its first pin until prepare_revoke returns or, if
// it dies, until its recovery step. Locks are recorded in the same way.
class ExclusionChecker {
 public:
  // A TokenKind, or kLockResource.
  using Resource = std::pair<InodeId, int>;
  // An incarnation and a lock owner, which is 0 for tokens.
  using User = std::pair<Incarnation, uint64_t>;
  static constexpr int kLockResource = -1;

  static Resource get_resource(TokenKey key) { return {key.inode, static_cast<int>(key.kind)}; }

  void begin_use(Resource resource, User user, Range range, TokenMode mode);
  void end_use(Resource resource, User user, Range range, TokenMode retained_mode);
  // Ends the uses that a dead member loses when it reaches `state`.
  void end_uses(Incarnation incarnation, cluster::MemberState state);

  void add_violation(std::string description) { violations_.push_back(std::move(description)); }
  const std::vector<std::string>& get_violations() const { return violations_; }

 private:
  std::map<Resource, std::map<User, ModeRanges>> uses_;
  std::vector<std::string> violations_;
};

// The clients of one incarnation. Checks the contract between pins and prepare_revoke.
class TestMember : RevokeHandler {
 public:
  struct Interval {
    TokenKey key;
    Range range;
    TokenMode mode;
  };

  TestMember(const MemberContext& member_context, ExclusionChecker& checker);

  // Records the use of a pinned range, and keeps it pinned for `duration`.
  Task<> use_pin(TokenPin pin, Interval interval, Duration duration);
  Task<> acquire_and_use(Interval interval, Duration duration = {});
  Incarnation get_incarnation() const { return context.membership.get_incarnation(); }
  uint64_t get_counter(std::string_view name) const { return context.environment.metrics.get_counter(name); }

  MemberContext context;
  TokenClient tokens;
  LockClient locks;
  // Runs inside each prepare_revoke call.
  std::function<Task<>(TokenKey)> flush;
  // The prepare_revoke calls so far, with their retained modes.
  std::vector<Interval> revoke_history;

 private:
  Task<> prepare_revoke(TokenKey key, Range range, TokenMode retained_mode) override;

  ExclusionChecker& checker_;
  std::list<Interval> pins_;
  std::list<Interval> revokes_;
};

// A simulated cluster with a TokenServer in each manager and a TestMember in each member.
class TokenCluster {
 public:
  // Runs in each incarnation of each member.
  using Workload = std::function<Task<>(TestMember&)>;

  explicit TokenCluster(size_t node_count, uint64_t seed = 1, Config config = {}, Workload workload = {});

  TestMember& get_node(size_t index) { return *members_.at(cluster.get_node(index).get_incarnation()); }
  MemberProcess& get_token_server(InodeId inode);

  // Runs `task` in the node's process until it finishes.
  template <typename T>
  T run(size_t node_index, Task<T> task) {
    return cluster.get_node(node_index).get_process().run(std::move(task), 60s);
  }
  // Starts `task` in the node's process. The result is empty until the task finishes.
  template <typename T>
  std::shared_ptr<std::optional<T>> start(size_t node_index, Task<T> task) {
    const auto result = std::make_shared<std::optional<T>>();
    get_node(node_index).context.environment.tasks->spawn(store_result(std::move(task), result));
    return result;
  }

  // Kills the process, and returns its incarnation once that is fenced.
  Incarnation crash_and_fence(MemberProcess& member);
  void advance_member(Incarnation incarnation, cluster::MemberState state);

  Simulator simulator;
  ExclusionChecker checker;

 private:
  template <typename T>
  static Task<> store_result(Task<T> task, std::shared_ptr<std::optional<T>> result) {
    result->emplace(co_await task);
  }
  Task<> run_member(MemberContext context);

  Workload workload_;
  std::map<Incarnation, TestMember*> members_;

 public:
  // Last, because its destructor ends the coroutines that use the other members.
  ClusterFixture cluster;
};

}  // namespace gyrefs::token
