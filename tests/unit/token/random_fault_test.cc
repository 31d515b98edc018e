#include <gmock/gmock.h>

#include <set>

#include "simulator/disabled_guard.h"
#include "simulator/seeds.h"
#include "token_cluster.h"

namespace gyrefs::token {
namespace {

using enum TokenMode;

constexpr size_t kNodeCount = 4;
constexpr size_t kWorkerCount = 3;
constexpr InodeId kInodeCount = 2;
constexpr uint64_t kFileSize = 64;

// Runs random token and lock operations on every member under faults, and then requires progress everywhere.
class RandomScenario {
 public:
  explicit RandomScenario(uint64_t seed)
      : cluster_(kNodeCount, seed,
                 {.token_policy = seed % 8 == 7 ? TokenPolicy::kClassic : TokenPolicy::kAdaptive},
                 std::bind_front(&RandomScenario::run_member, this)) {}

  // Returns the violations.
  std::vector<std::string> run() {
    Simulator& simulator = cluster_.simulator;
    simulator.get_network().get_options() = {.maximum_latency = get_random(2) == 0 ? 200us : 10ms,
                                             .long_delay_probability = 0.002,
                                             .maximum_long_delay = 300ms,
                                             .reset_probability = 0.003 * get_random(3)};
    for (int fault = 0; fault < 6; ++fault) {
      simulator.run_for(simulator.get_random_duration(0s, 10s));
      inject_fault();
    }
    simulator.get_network().get_options() = {};
    simulator.get_delay_options() = {};
    simulator.run_for(60s);
    cluster_.cluster.wait_until_ready();
    // Without cancellations and new operations, a deadlock leaves workers unfinished.
    is_stopping_ = true;
    if (!simulator.run_until([&] { return running_worker_count_ == 0; }, 15s)) {
      cluster_.checker.add_violation("a worker does not finish");
    }
    return cluster_.checker.get_violations();
  }

  Simulator& get_simulator() { return cluster_.simulator; }

 private:
  uint64_t get_random(uint64_t bound) { return cluster_.simulator.get_random_below(bound); }
  Duration get_random_duration(Duration maximum) {
    return cluster_.simulator.get_random_duration({}, maximum);
  }
  TokenMode get_random_mode() { return get_random(2) == 0 ? kRead : kWrite; }
  Range get_random_range() {
    const uint64_t begin = get_random(kFileSize);
    return {begin, get_random(10) == 0 ? kInfinity : begin + 1 + get_random(12)};
  }
  TestMember::Interval get_random_interval(TokenKind kind) {
    return {{1 + get_random(kInodeCount), kind},
            kind == TokenKind::kData ? get_random_range() : kWholeRange,
            kind == TokenKind::kMetanode ? kWrite : get_random_mode()};
  }

  // Affects up to two members at once, and at most one manager.
  void inject_fault() {
    Simulator& simulator = cluster_.simulator;
    std::vector<SimulatedProcess*> victims;
    if (get_random(3) > 0)
      victims.push_back(&cluster_.cluster.get_node(get_random(kNodeCount)).get_process());
    if (get_random(3) > 0) victims.push_back(&cluster_.cluster.get_manager(get_random(3)).get_process());
    for (SimulatedProcess* victim : victims) {
      switch (get_random(5)) {
        case 0:
          simulator.get_network().partition_one_way(victim->get_host(),
                                                    cluster_.cluster.get_manager(get_random(3)).get_host());
          break;
        case 1:
          victim->pause();
          break;
        case 2:
          simulator.get_network().isolate(victim->get_host());
          break;
        default:
          victim->crash(get_random(2) == 0 ? CrashKind::kKill : CrashKind::kPowerLoss);
      }
    }
    simulator.run_for(get_random_duration(25s));
    simulator.get_network().heal_all();
    for (SimulatedProcess* victim : victims) victim->is_crashed() ? victim->restart() : victim->resume();
  }

  Task<> run_member(TestMember& member) {
    TaskGroup& tasks = *member.context.environment.tasks;
    member.flush = std::bind_front(&RandomScenario::flush_token, this, std::ref(member));
    for (uint64_t worker = 1; worker <= kWorkerCount; ++worker) tasks.spawn(run_worker(member, worker));
    cluster::Membership& membership = member.context.membership;
    std::set<Incarnation> recovering;
    while (true) {
      for (const auto& [incarnation, other] : membership.get_view().members) {
        if (membership.get_view().leader == member.get_incarnation() &&
            other.state >= cluster::MemberState::kFenced && recovering.insert(incarnation).second) {
          tasks.spawn(recover_member(member, incarnation));
        }
      }
      co_await membership.get_view_condition().wait();
    }
  }

  Task<> flush_token(TestMember& member, TokenKey key) {
    if (key.kind == TokenKind::kData && get_random(4) == 0) co_await member.tokens.locate_metanode(key.inode);
    if (get_random(2) == 0) co_await member.context.environment.runtime.sleep_for(get_random_duration(5ms));
  }

  Task<> recover_member(TestMember& leader, Incarnation dead) {
    cluster::ClusterManager& manager = *leader.context.cluster_manager;
    for (const cluster::MemberState state :
         {cluster::MemberState::kMetadataReplayed, cluster::MemberState::kRecovered}) {
      co_await leader.context.environment.runtime.sleep_for(get_random_duration(2s));
      // The replay of dirty writes needs each file's metanode.
      for (InodeId inode = 1; inode <= kInodeCount && state == cluster::MemberState::kRecovered; ++inode) {
        co_await leader.tokens.locate_metanode(inode);
      }
      cluster_.checker.end_uses(dead, state);
      co_await manager.advance_members(leader.get_incarnation(), {dead}, state);
    }
    co_await manager.remove_members(leader.get_incarnation(), {dead});
  }

  Task<> run_worker(TestMember& member, uint64_t worker) {
    const std::shared_ptr<void> registration(nullptr, [this](void*) { --running_worker_count_; });
    ++running_worker_count_;
    Runtime& runtime = member.context.environment.runtime;
    while (!is_stopping_) {
      // The workers of all members are active during the same fifth of each second.
      const Duration phase = cluster_.simulator.get_time().time_since_epoch() % 1s;
      co_await runtime.sleep_for(get_random_duration(20ms) + (phase > 200ms ? 1s - phase : 0s));
      if (get_random(4) == 0) {
        co_await use_lock(member, worker);
      } else if (get_random(8) == 0) {
        TaskGroup cancelled(runtime);
        cancelled.spawn(use_tokens(member));
        co_await runtime.sleep_for(get_random_duration(5ms));
      } else {
        co_await use_tokens(member);
      }
    }
  }

  Task<> use_tokens(TestMember& member) {
    TokenClient& tokens = member.tokens;
    const Duration duration = get_random_duration(3ms);
    const auto data = get_random_interval(TokenKind::kData);
    const auto open = get_random_interval(TokenKind::kOpen);
    switch (get_random(10)) {
      case 0:
        co_await tokens.release(data.key, get_random(2) == 0 ? data.range : kWholeRange);
        break;
      case 1:
        if (auto pin = co_await tokens.acquire_if_uncontended(data.key, data.mode, data.range))
          co_await member.use_pin(*std::move(pin), data, duration);
        break;
      case 2:
        if (open.mode == kRead) {
          co_await member.acquire_and_use(open, duration);
        } else if (auto pin = co_await tokens.acquire_if_unpinned(open.key, kWrite)) {
          co_await member.use_pin(*std::move(pin), open, duration);
        }
        break;
      case 3: {
        const TokenPin pin = co_await tokens.acquire(data.key, data.mode, data.range);
        co_await member.acquire_and_use(get_random_interval(TokenKind::kMetanode), duration);
        break;
      }
      case 4:
        co_await member.acquire_and_use(get_random_interval(TokenKind::kAttributes), duration);
        break;
      case 5:
        co_await check_writer_list(member, data);
        break;
      default:
        co_await member.acquire_and_use(data, duration);
    }
  }

  // A node that has pinned a write range must appear in the list.
  Task<> check_writer_list(TestMember& member, TestMember::Interval data) {
    const TokenPin pin = co_await member.tokens.acquire(data.key, kWrite, data.range);
    const auto writers = co_await member.tokens.list_holders(data.key, kWrite, data.range.end - 1);
    if (!writers.contains(member.get_incarnation()))
      cluster_.checker.add_violation("list_holders omits a writer");
  }

  Task<> use_lock(TestMember& member, uint64_t owner) {
    Runtime& runtime = member.context.environment.runtime;
    FileLock lock{.inode = 1 + get_random(kInodeCount),
                  .owner = owner,
                  .mode = get_random_mode(),
                  .range = get_random_range()};
    const ExclusionChecker::Resource resource{lock.inode, ExclusionChecker::kLockResource};
    Event cancellation;
    TaskGroup canceller(runtime);
    if (get_random(4) == 0) canceller.spawn(set_event_later(runtime, cancellation));
    if ((co_await member.locks.set_lock(lock, get_random(4) == 0 ? nullptr : &cancellation)).ok()) {
      co_await member.context.membership.wait_for_lease();
      cluster_.checker.begin_use(resource, {member.get_incarnation(), owner}, lock.range, lock.mode);
      for (const TokenMode mode : {kRead, kNone}) {
        co_await runtime.sleep_for(get_random_duration(10ms));
        lock.mode = mode;
        cluster_.checker.end_use(resource, {member.get_incarnation(), owner}, lock.range, mode);
        if (!(co_await member.locks.set_lock(lock)).ok())
          cluster_.checker.add_violation("a downgrade or an unlock fails");
      }
    }
    // A withdrawn request counts until its answer, which precedes that of this call.
    if (cancellation.is_set()) co_await member.locks.find_conflict(lock);
    if (member.locks.has_locks(lock.inode, lock.family, owner))
      cluster_.checker.add_violation("a lock remains");
  }

  Task<> set_event_later(Runtime& runtime, Event& event) {
    co_await runtime.sleep_for(get_random_duration(10ms));
    event.set();
  }

  bool is_stopping_ = false;
  size_t running_worker_count_ = 0;
  TokenCluster cluster_;
};

TEST(RandomFaultTest, KeepsMutualExclusionAndLiveness) {
  std::map<std::string, uint64_t> totals;
  for (const uint64_t seed : list_seeds(1, 16)) {
    RandomScenario scenario(seed);
    ASSERT_THAT(scenario.run(), testing::IsEmpty()) << "seed " << seed;
    for (const char* name : {"token_request_count", "revoke_count", "probe_token_batch_retry",
                             "probe_token_release_crosses_grant", "probe_token_rebuild_waits_for_recovery",
                             "probe_token_of_dead_holder_released"}) {
      totals[name] += scenario.get_simulator().get_counter_total(name);
    }
  }
  expect_probe_coverage(totals);
}

TEST(RandomFaultDelayTest, KeepsMutualExclusionAndLiveness) {
  for (const uint64_t seed : list_seeds(101, 4)) {
    RandomScenario scenario(seed);
    scenario.get_simulator().enable_random_delays();
    ASSERT_THAT(scenario.run(), testing::IsEmpty()) << "seed " << seed;
  }
}

TEST(RandomFaultTest, IsDeterministic) {
  const auto count_events = [] {
    RandomScenario scenario(3);
    scenario.run();
    return scenario.get_simulator().get_event_count();
  };
  EXPECT_EQ(count_events(), count_events());
}

class InjectedBugTest : public testing::TestWithParam<const char*> {};

TEST_P(InjectedBugTest, IsDetected) {
  const DisabledGuard guard(GetParam());
  uint64_t seed = 1;
  while (seed <= 100 && RandomScenario(seed).run().empty()) ++seed;
  RecordProperty("first_failing_seed", seed);
  EXPECT_LE(seed, 100);
}

INSTANTIATE_TEST_SUITE_P(Token, InjectedBugTest,
                         testing::Values("rebuild_gate", "dead_token_retention", "crossing_release"));

}  // namespace
}  // namespace gyrefs::token
