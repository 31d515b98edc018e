#include <gtest/gtest.h>

#include <cmath>

#include "invariant_checker.h"
#include "runtime/linux/clocks.h"
#include "simulator/disabled_guard.h"
#include "simulator/seeds.h"

namespace gyrefs::cluster {
namespace {

constexpr double kMaxClockDrift = 0.03;
// The default maxslewrate of chrony.
constexpr double kMaxClockSlew = 1.0 / 12;

// Returns the drift of the clock of the leases, on a kernel with `hardware_drift` whose NTP client adds
// `slew`.
double measure_lease_clock_drift(double hardware_drift, double slew) {
  Duration true_time{};
  UnslewedClock clock([&](clockid_t kernel_clock) {
    const double rate = 1 + hardware_drift + (kernel_clock == CLOCK_MONOTONIC_RAW ? 0 : slew);
    return std::chrono::round<Duration>(true_time * rate);
  });
  const TimePoint start = clock.get_time();
  true_time = 1s;
  return std::chrono::duration<double>(clock.get_time() - start - true_time).count();
}

// Random faults, followed by a phase without faults in which the cluster must become ready.
class FaultRun {
 public:
  explicit FaultRun(uint64_t seed)
      : simulator_(seed),
        cluster_(simulator_, {.block_server_count = 3 + seed % 4,
                              .fault_tolerance = seed % 4 < 2 ? 1U : 2U,
                              .manager_count = 1 + seed % 3,
                              .removes_fenced_members = true}),
        checker_(simulator_, cluster_) {}

  Simulator& get_simulator() { return simulator_; }

  // Slews the clocks of each process in the direction of its drift.
  void enable_clock_slew() { has_clock_slew_ = true; }

  // Returns the first violation, or an empty string.
  std::string run() {
    cluster_.start([this](MemberContext context) { return allocate_epochs(context); });
    for (int index = 0; index < 3; ++index) cluster_.add_node();
    for (const auto& process : simulator_.get_processes()) {
      const double drift = simulator_.get_random_bool(0.5) ? kMaxClockDrift : -kMaxClockDrift;
      process->set_clock_drift(
          has_clock_slew_ ? measure_lease_clock_drift(drift, std::copysign(kMaxClockSlew, drift)) : drift);
    }
    if (simulator_.get_random_bool(0.5)) {
      simulator_.get_network().get_options() = {.long_delay_probability = 0.01, .reset_probability = 0.003};
    }
    for (int step = 0; step < 60; ++step) {
      inject_fault();
      checker_.run_for(simulator_.get_random_duration(0s, simulator_.get_random_bool(0.5) ? 20ms : 6s));
    }
    end_faults();
    checker_.run_for(30s);
    if (!checker_.get_violation().empty()) return checker_.get_violation();
    cluster_.wait_until_ready(1s);
    EXPECT_EQ(checker_.get_view().members.size(), cluster_.get_members().size()) << simulator_.get_seed();
    return "";
  }

 private:
  Task<> allocate_epochs(MemberContext context) {
    while (true) {
      const Epoch previous_epoch = checker_.get_view().epoch;
      const Epoch epoch =
          co_await context.cluster_manager->allocate_epoch(context.membership.get_incarnation());
      checker_.record_allocated_epoch(epoch, previous_epoch);
      co_await context.environment.runtime.sleep_for(simulator_.get_random_duration(0s, 10s));
    }
  }

  // Returns any process but the driver, with a bias towards the leader.
  SimulatedProcess& select_process() {
    const MemberProcess* leader = cluster_.find_leader();
    if (leader != nullptr && simulator_.get_random_bool(0.2)) return leader->get_process();
    const auto& processes = simulator_.get_processes();
    return *processes[1 + simulator_.get_random_below(processes.size() - 1)];
  }

  void restart_process(SimulatedProcess& process) {
    process.crash(simulator_.get_random_bool(0.5) ? CrashKind::kKill : CrashKind::kPowerLoss);
    process.restart();
  }

  void inject_fault() {
    SimulatedProcess& process = select_process();
    SimulatedNetwork& network = simulator_.get_network();
    MemberProcess& member =
        *cluster_.get_members()[simulator_.get_random_below(cluster_.get_members().size())];
    switch (simulator_.get_random_below(11)) {
      case 0:
        return process.crash(simulator_.get_random_bool(0.5) ? CrashKind::kKill : CrashKind::kPowerLoss);
      case 1:
        return restart_process(process);
      case 2:
        return process.pause(simulator_.get_random_below(10));
      case 3:
        return network.partition_one_way(process.get_host(), select_process().get_host());
      case 4:
        return network.isolate(process.get_host());
      case 5:
        return member.leave();
      case 6:
        if (MemberProcess* leader = cluster_.find_leader()) {
          leader->get_membership().report_stalled(member.get_incarnation());
        }
        return;
      case 7:
        // The block servers forget their votes, and cannot hear `process` renew them.
        for (DiskId disk = 0; disk < simulator_.get_disks().size(); ++disk) {
          network.partition_one_way(process.get_host(), cluster_.get_block_server(disk).get_host());
          restart_process(cluster_.get_block_server(disk));
        }
        return;
      default:
        return end_faults(false);
    }
  }

  void end_faults(bool is_final = true) {
    simulator_.get_network().heal_all();
    if (is_final) {
      simulator_.get_network().get_options() = {};
      simulator_.get_delay_options() = {};
    }
    for (const auto& process : simulator_.get_processes()) process->resume();
    // A leave may be in progress, and needs time to end the process.
    if (is_final) checker_.run_for(6s);
    for (const auto& member : cluster_.get_members()) {
      if (!member->is_joined()) member->get_process().crash();
    }
    for (const auto& process : simulator_.get_processes()) {
      if (process->is_crashed()) process->restart();
    }
  }

  Simulator simulator_;
  ClusterFixture cluster_;
  InvariantChecker checker_;
  bool has_clock_slew_ = false;
};

TEST(RandomFaultTest, InvariantsHoldAndTheClusterRecovers) {
  for (const uint64_t seed : list_seeds(1, 100)) EXPECT_EQ(FaultRun(seed).run(), "");
}

TEST(RandomFaultDelayTest, InvariantsHoldAndTheClusterRecovers) {
  for (const uint64_t seed : list_seeds(1001, 20)) {
    FaultRun run(seed);
    run.get_simulator().enable_random_delays();
    EXPECT_EQ(run.run(), "");
  }
}

TEST(RandomFaultSlewTest, InvariantsHoldWithOppositeSlews) {
  for (const uint64_t seed : list_seeds(2001, 20)) {
    FaultRun run(seed);
    run.enable_clock_slew();
    EXPECT_EQ(run.run(), "");
  }
}

class InjectedBugTest : public testing::TestWithParam<const char*> {};

INSTANTIATE_TEST_SUITE_P(Guards, InjectedBugTest,
                         testing::Values("vote_uncertainty", "fence_wait", "expulsion_wait"));

TEST_P(InjectedBugTest, IsDetected) {
  const DisabledGuard guard(GetParam());
  std::string violation;
  for (uint64_t seed = 1; seed <= 300 && violation.empty(); ++seed) violation = FaultRun(seed).run();
  EXPECT_NE(violation, "");
}

}  // namespace
}  // namespace gyrefs::cluster
