#include "simulation/scenario.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/match.h>
#include <fmt/ranges.h>

#include "cluster/cluster_admin.h"
#include "fsck/fsck.h"
#include "simulation/disk_administrator.h"
#include "simulation/fault_injector.h"
#include "simulation/token_checker.h"
#include "simulation/workload.h"

namespace gyrefs {
namespace {

constexpr Duration kRecoveryTimeLimit = 60s;

// Stands for a node with a large page cache.
struct SlowLeaseListener : cluster::LeaseListener {
  explicit SlowLeaseListener(Duration time) : invalidation_time(time) {}

  void set_lease_end(TimePoint) override {}
  Task<> end_lease() override { co_return; }
  Task<Duration> wait_for_invalidation_time(Duration previous_time) override {
    if (previous_time == invalidation_time) co_await LeaseListener::wait_for_invalidation_time(previous_time);
    co_return invalidation_time;
  }

  const Duration invalidation_time;
};

class Scenario {
 public:
  explicit Scenario(const ScenarioOptions& options)
      : options_(options), simulator_(options.seed), cluster_(make_cluster()) {
    const uint64_t node_count = 2 + simulator_.get_random_below(4);
    for (uint64_t index = 0; index < node_count; ++index) {
      nodes_.push_back(&simulator_.add_process(fmt::format("node-{}", index)));
    }
    for (uint64_t count = 1 + simulator_.get_random_below(3); count > 0; --count) {
      workloads_.push_back(make_file_workload(simulator_, fmt::format("file-{}", count)));
    }
    if (options_.has_wide_stripes)
      workloads_.push_back(make_file_workload(simulator_, "large-file", /*has_large_cells=*/true));
    if (simulator_.get_random_bool(0.6)) workloads_.push_back(make_namespace_workload());
    if (fills_disks_ || simulator_.get_random_bool(0.5))
      workloads_.push_back(make_temporary_file_workload(fills_disks_));
    if (simulator_.get_random_bool(0.3)) workloads_.push_back(make_lock_workload("locked", 6, 1ms));
    if (options_.has_acls) workloads_.push_back(make_acl_workload());
    if (options_.has_spool) workloads_.push_back(make_spool_workload());
    if (options_.has_quotas) workloads_.push_back(make_quota_workload());
    for (int count = 0; options_.has_buffered_files && count < 2; ++count)
      workloads_.push_back(
          make_buffered_workload(simulator_, fmt::format("buffered-{}", count), options_.has_quotas));
    if (options_.has_snapshots) workloads_.push_back(make_snapshot_workload(simulator_));
    if (options_.has_idle_lock_holders) workloads_.push_back(make_lock_workload("idle-locks", 32, 50ms));
    for (int count = 0; options_.fills_metadata && count < 2; ++count)
      workloads_.push_back(make_metadata_workload(fmt::format("metadata-{}", count)));
  }

  ScenarioResult run() {
    try {
      run_phases();
    } catch (const std::runtime_error& error) {
      violations_.emplace_back(error.what());
    }
    for (const auto& workload : workloads_) {
      if (const auto violation = workload->find_violation(
              simulator_.get_driver().get_metrics().get_counter("incomplete_check_count")))
        violations_.push_back(*violation);
    }
    return collect_result(simulator_, violations_);
  }

 private:
  enum class Phase : uint8_t { kSetUp, kLoad, kDrain, kFinalRead, kShutDown };

  template <typename T>
  T pick(std::initializer_list<T> values) {
    return values.begin()[simulator_.get_random_below(values.size())];
  }

  SimulatedCluster make_cluster() {
    Config& config = simulator_.get_config();
    config.fault_tolerance = pick({0U, 1U, 1U, 1U, 2U, 2U});
    if (options_.has_lasting_slow_disk) config.fault_tolerance = std::max(config.fault_tolerance, 1U);
    config.max_data_shards = pick({1U, 2U, 4U, 4U});
    config.operation_timeout = options_.operation_timeout_seconds * 1s;
    config.flush_interval = pick<Duration>({5ms, 100ms, 100ms, 3s});
    config.logged_payload_limit = pick({uint64_t{64}, 4 * kKiB, 16 * kKiB});
    config.logged_shard_limit = pick({uint64_t{0}, 4 * kKiB, 4 * kKiB, 32 * kKiB});
    config.log_size = pick({4 * kKiB, 32 * kKiB, 256 * kKiB});
    config.page_size = pick({uint64_t{256}, 2 * kKiB, 16 * kKiB});
    config.pages_per_partition = options_.seed % 3 == 0 ? 2 : 1;
    config.page_cache_size = pick({8 * kKiB, 4 * kMiB});
    config.data_cache_size = pick({64 * kKiB, 8 * kMiB});
    config.block_server_cache_size = pick({64 * kKiB, 8 * kMiB});
    config.inode_cache_count = pick({4U, 32U, 1024U});
    config.append_relay_threshold = pick({1U, 2U, 32U});
    config.append_group_size = pick({2U, 32U});
    config.resident_metadata_size = pick({uint64_t{512}, 4 * kKiB, 64 * kKiB, 1 * kGiB});
    if (options_.has_default_timeouts) {
      config.expulsion_timeout = Config().expulsion_timeout;
      config.operation_timeout = Config().operation_timeout;
    } else if (options_.has_lapses) {
      config.expulsion_timeout = pick<Duration>({7s, 12s, 30s, 30s});
      // If most nodes are dead, their locks stay held for the sum of both timeouts.
      config.operation_timeout = std::min<Duration>(config.operation_timeout, 20s);
    }
    if (options_.has_buffered_files) config.write_buffer_size = pick({16 * kKiB, 256 * kKiB, 16 * kMiB});
    fills_disks_ = simulator_.get_random_bool(0.03);
    options_.fills_metadata |= options_.seed % 16 == 0;
    uint64_t disk_size = fills_disks_ || options_.fills_metadata ? 32 * kMiB : 128 * kMiB;
    // Metadata pages have to fill the data area before the log fills.
    if (options_.fills_metadata && config.resident_metadata_size < disk_size) disk_size = 8 * kMiB;
    if (options_.has_wide_stripes) return make_wide_cluster(disk_size);
    return {simulator_, 2 * config.fault_tolerance + 1 + simulator_.get_random_below(3), disk_size,
            1 + simulator_.get_random_below(3)};
  }

  SimulatedCluster make_wide_cluster(uint64_t disk_size) {
    // The widest stripes are 16 + 3, 16 + 3, 7 + 3, 8 + 4, 12 + 4 and 10 + 2.
    const auto [disk_count, group_count, tolerance] = pick<std::array<uint32_t, 3>>(
        {{21, 21, 2}, {22, 22, 2}, {12, 12, 2}, {16, 10, 2}, {20, 10, 2}, {13, 13, 1}});
    simulator_.get_config().fault_tolerance = tolerance;
    simulator_.get_config().max_data_shards = Config().max_data_shards;
    // With one disk in each group, file data survives one more disk than metadata does.
    const size_t data_only_count = disk_count == group_count ? 1 : 0;
    return {simulator_,  disk_count,     disk_size, 1 + simulator_.get_random_below(3),
            group_count, data_only_count};
  }

  void run_phases() {
    for (SimulatedProcess* node : nodes_) node->start([this, node](Environment) { return run_node(*node); });
    wait_until([&] { return phase_ == Phase::kLoad; }, "the start");

    if (options_.has_delays) simulator_.enable_random_delays();
    FaultInjector faults(simulator_, cluster_, nodes_);
    if (options_.has_lapses) faults.add_lease_faults();
    if (!options_.has_faults) faults.heal();
    if (options_.has_lasting_slow_disk ||
        (options_.has_faults && !options_.changes_disks && simulator_.get_random_bool(0.15))) {
      run_lasting_fault(faults);
    } else {
      if (options_.changes_disks || simulator_.get_random_bool(0.25))
        administrator_.emplace(simulator_, cluster_, faults.pick_dispensable_disk(),
                               faults.is_any_disk_dispensable());
      for (uint64_t count = 1 + simulator_.get_random_below(8); count > 0; --count) {
        start_burst();
        if (options_.has_faults) faults.inject_fault();
        wait_between_faults();
      }
    }
    faults.heal();
    simulator_.get_delay_options() = {};
    if (administrator_) {
      administrator_->stop();
      wait_until([&] { return administrator_->is_finished(); }, "the disk operation");
    }

    advance_nodes(Phase::kDrain, "the operations that were in progress");
    advance_nodes(Phase::kFinalRead, "the final reads");
    advance_nodes(Phase::kShutDown, "the shutdown");
    faults.replace_lost_disks();
    const auto server = create_server(simulator_.get_driver());
    const Result<fsck::FsckReport> report =
        simulator_.run(fsck::check_file_system(simulator_.get_environment(), *server), 10min);
    if (!report.ok()) throw std::runtime_error("fsck failed: " + report.status().ToString());
    for (const std::string& problem : report->problems) {
      // Corruption that no read has met is latent damage, which fsck rightly reports.
      if (!faults.has_corrupted_sectors() || !absl::StrContains(problem, "wrong checksum or identity")) {
        violations_.push_back("fsck: " + problem);
      }
    }
  }

  // Each fault hits a burst of operations. Between bursts the clients are slow, which lets time pass.
  void start_burst() {
    burst_end_ = simulator_.get_time() + 60ms;
    burst_started_.notify_all();
    simulator_.run_for(simulator_.get_random_duration(1ms, 50ms));
  }

  // P5 without healing: the operations of the other nodes finish although one process stays faulty.
  void run_lasting_fault(FaultInjector& faults) {
    faults.heal();
    start_burst();
    const std::set<std::string> faulty_hosts =
        options_.has_lasting_slow_disk ? faults.inject_lasting_slow_disk() : faults.inject_lasting_fault();
    // A faulty disk has no host in faulty_hosts. It can delay each of the hundreds of calls of an operation,
    // and P5 limits only the calls. After any other fault, the whole operation has that limit.
    const auto& start_times = faulty_hosts.empty() ? call_start_times_ : operation_start_times_;
    const TimePoint end_time = simulator_.get_time() + kRecoveryTimeLimit * 3 / 2;
    for (; simulator_.get_time() < end_time; simulator_.run_for(1s)) {
      for (const auto& [name, start_time] : start_times) {
        if (faulty_hosts.contains(name.substr(0, name.find('.'))) ||
            simulator_.get_time() < start_time + kRecoveryTimeLimit)
          continue;
        throw std::runtime_error(
            fmt::format("{} has waited for 60 s during a fault of {}", name, faulty_hosts));
      }
    }
  }

  // Some faults are aimed at the recovery from the previous one.
  void wait_between_faults() {
    const Duration lease = simulator_.get_config().lease_duration;
    if (!simulator_.get_random_bool(0.3))
      return simulator_.run_for(simulator_.get_random_duration(0s, lease * 3 / 2));
    const uint64_t old_count = recovery_step_count_;
    simulator_.run_until([&] { return recovery_step_count_ != old_count; }, lease * 2);
  }

  void advance_nodes(Phase phase, const std::string& description) {
    phase_ = phase;
    finished_node_count_ = 0;
    phase_changed_.notify_all();
    burst_started_.notify_all();
    wait_until([&] { return finished_node_count_ == nodes_.size(); }, description);
  }

  void wait_until(const std::function<bool()>& predicate, const std::string& description) {
    if (simulator_.run_until(predicate, kRecoveryTimeLimit)) return;
    throw std::runtime_error(description + " did not finish within 60 s");
  }

  Task<> wait_for_phase(Phase phase) {
    while (phase_ < phase) co_await phase_changed_.wait();
  }

  Task<> run_node(SimulatedProcess& process) {
    const Environment environment = process.get_environment();
    const auto server = create_server(process);
    Incarnation session = kNoIncarnation;
    std::vector<Incarnation> incarnations;
    cluster::LeaseHolder lease_holder;
    KernelSizes kernel(simulator_, process);
    SlowLeaseListener lease_listener(options_.has_invalidation_times ? pick<Duration>({0s, 3s, 10s}) : 0s);
    fs::Node node(environment, *server, process.get_host(), cluster::MemberRole::kNode,
                  [&](fs::NodeInstance& instance) {
                    const cluster::Membership& membership = instance.get_context().membership;
                    lease_holder = {membership.get_incarnation(), membership.get_join_id()};
                    session = node.get_session();
                    incarnations.push_back(membership.get_incarnation());
                    return observe_incarnation(instance);
                  });
    kernel.on_session_end = [&] {
      session = kNoIncarnation;
      schedule_call_failures(std::exchange(incarnations, {}));
    };
    node.set_kernel_cache_listener(&kernel);
    if (options_.has_invalidation_times) node.set_lease_listener(&lease_listener);
    const absl::Cleanup report_exit = [&] {
      schedule_lease_release(lease_holder);
      schedule_call_failures(incarnations);
    };
    co_await node.wait_until_ready();
    std::deque<Client> clients;
    for (uint64_t count = nodes_.size() > 3 ? 1 : 2; count > 0; --count) {
      clients.push_back({simulator_,
                         process,
                         node,
                         kernel,
                         fmt::format("{}.{}", process.get_host(), count),
                         session,
                         violations_,
                         {},
                         {}});
    }
    for (Client& client : clients) client.root_snapshots = &root_snapshots_;
    if (phase_ == Phase::kSetUp && &process == nodes_.front()) {
      if (options_.has_buffered_files && !options_.has_faults) {
        const auto attributes = co_await clients.front().call(
            [](fs::FileSystem& fs) { return fs.set_attributes(kRootInode, {.is_buffered = true}); });
        if (!attributes.ok()) violations_.push_back(attributes.status().ToString());
      }
      for (const auto& workload : workloads_) co_await workload->set_up(clients.front());
      phase_ = Phase::kLoad;
      phase_changed_.notify_all();
    }
    co_await wait_for_phase(Phase::kLoad);
    TaskGroup tasks(process);
    for (Client& client : clients) tasks.spawn(run_client(client, environment));
    co_await tasks.join();
    // An expulsion that the faults have caused may still be under way.
    co_await process.sleep_for(simulator_.get_random_duration(0s, 1s));
    co_await node.wait_until_ready();
    ++finished_node_count_;
    co_await wait_for_phase(Phase::kFinalRead);
    for (const auto& workload : workloads_) co_await workload->read_final_state(clients.front());
    ++finished_node_count_;
    co_await wait_for_phase(Phase::kShutDown);
    co_await node.shut_down();
    ++finished_node_count_;
  }

  Task<> run_client(Client& client, Environment environment) {
    client.has_short_timeouts = options_.has_short_timeouts;
    client.on_call_result = [this, &client] { call_start_times_.at(client.name) = simulator_.get_time(); };
    while (phase_ == Phase::kLoad) {
      Workload& workload = *workloads_[client.get_random_below(workloads_.size())];
      for (uint64_t count = 1 + client.get_random_below(4); count > 0; --count) {
        operation_start_times_[client.name] = call_start_times_[client.name] = simulator_.get_time();
        co_await workload.run_operation(client);
        operation_start_times_.erase(client.name);
        call_start_times_.erase(client.name);
        environment.count_event("operation_count");
        if (const auto violation = token_checker_.find_violation()) client.report_violation(*violation);
      }
      const Duration delay = simulator_.get_time() < burst_end_ ? 3ms : 3s;
      if (phase_ != Phase::kLoad) break;
      co_await burst_started_.wait_until(client.runtime.get_time() +
                                         simulator_.get_random_duration(1us, delay));
    }
    client.has_short_timeouts = false;
    client.on_call_result = nullptr;
  }

  // The supervisor of a dead daemon releases its lease, unless it has died too. Its request can be so late
  // that it arrives after the recovery, or after the next daemon has joined.
  void schedule_lease_release(cluster::LeaseHolder holder) {
    if (phase_ != Phase::kLoad || simulator_.get_random_bool(0.4)) return;
    const auto max_delay = pick<Duration>({1ms, 50ms, 2 * simulator_.get_config().lease_duration});
    simulator_.schedule_after(simulator_.get_random_duration(0s, max_delay), [this, holder] {
      simulator_.get_driver().spawn(cluster::release_lease(simulator_.get_environment(), holder));
    });
  }

  // The mount's supervisor fails the calls of a dead daemon once their request leases have ended, and the
  // leader shows its incarnation as recovered. No run reaches operation_timeout.
  void schedule_call_failures(std::vector<Incarnation> incarnations) {
    simulator_.schedule_after(
        add_drift_margin(LeaseTiming(simulator_.get_config()).request),
        [this, incarnations] { simulator_.get_driver().spawn(fail_calls_after_recovery(incarnations)); });
  }

  Task<> fail_calls_after_recovery(std::vector<Incarnation> incarnations) {
    if (incarnations.empty()) co_return;
    co_await cluster::wait_for_recovery(simulator_.get_environment(), incarnations);
    for (const Incarnation incarnation : incarnations) {
      for (const auto& workload : workloads_) workload->fail_calls(incarnation);
    }
  }

  Task<> observe_incarnation(fs::NodeInstance& instance) {
    cluster::Membership& membership = instance.get_context().membership;
    const Incarnation incarnation = membership.get_incarnation();
    token_checker_.add_instance(instance);
    const absl::Cleanup forget_incarnation = [&] { token_checker_.remove_instance(incarnation); };
    while (true) {
      for (const auto& workload : workloads_) {
        workload->observe_view(membership.get_view());
        // A successor repeats the calls of a lapsed incarnation.
        if (!options_.has_lapses) workload->end_recovered_calls(membership.get_view());
      }
      for (const auto& [id, member] : membership.get_view().members) {
        recovery_step_count_ += member.state == cluster::MemberState::kActive ? 0 : 1;
      }
      co_await membership.get_view_condition().wait();
    }
  }

  ScenarioOptions options_;
  TokenChecker token_checker_;
  Simulator simulator_;
  bool fills_disks_ = false;
  SimulatedCluster cluster_;
  std::optional<DiskAdministrator> administrator_;
  std::vector<SimulatedProcess*> nodes_;
  std::vector<std::unique_ptr<Workload>> workloads_;
  std::vector<std::string> violations_;
  SnapshotCreations root_snapshots_;
  Phase phase_ = Phase::kSetUp;
  Condition phase_changed_;
  size_t finished_node_count_ = 0;
  std::map<std::string, TimePoint> operation_start_times_;
  std::map<std::string, TimePoint> call_start_times_;
  TimePoint burst_end_;
  Condition burst_started_;
  uint64_t recovery_step_count_ = 0;
};

}  // namespace

ScenarioResult collect_result(Simulator& simulator, std::vector<std::string> violations) {
  ScenarioResult result{.violations = std::move(violations), .event_count = simulator.get_event_count()};
  for (const auto& process : simulator.get_processes()) {
    for (const auto& [name, value] : process->get_metrics().get_counters()) result.counters[name] += value;
    if (!process->is_crashed()) process->crash();
  }
  return result;
}

ScenarioResult run_scenario(const ScenarioOptions& options) {
  if (options.fills_and_deletes) return run_exhaustion_scenario(options);
  if (options.quota_node_count > 0) return run_quota_scenario(options);
  if (options.snapshot_node_count > 0) return run_snapshot_scenario(options);
  if (options.fill_node_count > 0) return run_fill_scenario(options);
  return options.forecast_node_count > 0 ? run_forecast_scenario(options) : Scenario(options).run();
}

}  // namespace gyrefs
