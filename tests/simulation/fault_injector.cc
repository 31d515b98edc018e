#include "simulation/fault_injector.h"

namespace gyrefs {

FaultInjector::FaultInjector(Simulator& simulator, SimulatedCluster& cluster,
                             std::vector<SimulatedProcess*> nodes)
    : simulator_(simulator),
      cluster_(cluster),
      nodes_(std::move(nodes)),
      failing_block_servers_(cluster.block_servers) {
  faults_ = {&FaultInjector::crash_process};
  for (const Fault fault :
       {&FaultInjector::crash_process, &FaultInjector::crash_many_processes, &FaultInjector::pause_process,
        &FaultInjector::partition_processes, &FaultInjector::partition_processes,
        &FaultInjector::reset_connections, &FaultInjector::slow_down_disk, &FaultInjector::stall_disks,
        &FaultInjector::fail_disk_reads, &FaultInjector::overload_process}) {
    faults_.insert(faults_.end(), simulator.get_random_below(3), fault);
  }
  const uint32_t tolerance = simulator.get_config().fault_tolerance;
  if (tolerance > 0 && simulator.get_random_bool(0.5)) {
    faults_.insert(faults_.end(), 3, &FaultInjector::damage_disk);
    const std::vector<BlockServerConfig>& servers = simulator.get_config().block_servers;
    const bool has_data_only_disk = servers.back().is_data_only;
    std::set<std::string> groups;
    while (groups.size() < tolerance)
      groups.insert(
          servers[simulator.get_random_below(servers.size() - (has_data_only_disk ? 1 : 0))].failure_group);
    for (DiskId id = 0; id < servers.size(); ++id) {
      if (groups.contains(servers[id].failure_group)) victims_[id] = {};
    }
    if (has_data_only_disk || victims_.size() > tolerance)
      faults_.insert(faults_.end(), 4, &FaultInjector::lose_tolerated_disks);
    // A rolled-back disk cannot be told from a current one, so it and the absent disks together count toward
    // f.
    only_wipes_ = simulator.get_random_bool(0.3);
    if (!only_wipes_) failing_block_servers_.clear();
    for (auto& [id, snapshot] : victims_) {
      snapshot = cluster.disks[id]->take_snapshot();
      failing_block_servers_.push_back(cluster.block_servers[id]);
    }
  }
  NetworkOptions& network = simulator.get_network().get_options();
  if (simulator.get_random_bool(0.3)) network.long_delay_probability = 0.002;
  if (simulator.get_random_bool(0.3)) network.reset_probability = 0.002;
  if (simulator.get_random_bool(0.3)) network.bit_flip_probability = 0.002;
  if (simulator.get_random_bool(0.3)) network.refusal_probability = 0.05;
  if (simulator.get_random_bool(0.3)) base_cpu_time_ = simulator.get_random_duration(1us, 200us);
  // Covers the offsets and the drift below, so that TimeHistory can require increasing times.
  simulator.get_config().max_clock_skew = 1h;
  for (const auto& process : simulator.get_processes()) {
    process->set_cpu_time(base_cpu_time_);
    process->set_clock_drift((static_cast<double>(simulator.get_random_below(201)) - 100) / 10000);
    process->set_wall_clock_offset(simulator.get_random_duration(0s, 2s));
  }
}

void FaultInjector::add_lease_faults() {
  faults_.insert(faults_.end(), faults_.size(), &FaultInjector::interrupt_leases);
}

void FaultInjector::interrupt_leases() {
  const Duration lease = simulator_.get_config().lease_duration;
  const Duration duration = simulator_.get_random_duration(lease, 3 * lease);
  const std::vector<SimulatedProcess*> victims =
      simulator_.get_random_bool(0.2) ? nodes_ : std::vector{pick(nodes_)};
  for (SimulatedProcess* node : victims) {
    if (simulator_.get_random_bool(0.3)) {
      pause(*node, duration);
      continue;
    }
    // Lost replies leave changes that have taken effect in doubt.
    const bool loses_requests = simulator_.get_random_bool(0.5);
    const std::string& first = node->get_host();
    log(fmt::format("isolate {}{}", first, loses_requests ? "" : " from replies"));
    for (const auto& process : simulator_.get_processes()) {
      const std::string second = process->get_host();
      if (second == first) continue;
      simulator_.get_network().partition_one_way(second, first);
      if (loses_requests) simulator_.get_network().partition_one_way(first, second);
      schedule_end(duration, [=, this] { simulator_.get_network().heal(first, second); });
    }
  }
}

void FaultInjector::inject_fault() { (this->*pick(faults_))(); }

std::set<std::string> FaultInjector::inject_lasting_fault() {
  if (simulator_.get_config().fault_tolerance > 0 && simulator_.get_random_bool(0.3)) {
    const DiskId disk = simulator_.get_random_below(cluster_.disks.size());
    initial_expulsion_count_ = simulator_.get_counter_total("forced_expulsion_count");
    simulator_.get_random_bool(0.7) ? stall_disk(disk, 24h) : start_crash_loop(*cluster_.block_servers[disk]);
    return {};
  }
  std::vector<SimulatedProcess*> candidates = nodes_;
  if (cluster_.managers.size() > 1)
    candidates.insert(candidates.end(), cluster_.managers.begin(), cluster_.managers.end());
  if (simulator_.get_config().fault_tolerance > 0) candidates.push_back(pick(cluster_.block_servers));
  SimulatedProcess& process = *pick(candidates);
  const uint64_t choice = simulator_.get_random_below(5);
  if (choice == 0) crash(process, 24h);
  if (choice == 1) pause(process, 24h);
  std::set<std::string> hosts;
  if (choice > 1) hosts = partition(process, 24h);
  const bool is_leader = process.get_metrics().get_counter("leader_term_count") > 0;
  if (!is_leader || hosts.size() * 2 > nodes_.size()) hosts.clear();
  hosts.insert(process.get_host());
  return hosts;
}

std::set<std::string> FaultInjector::inject_lasting_slow_disk() {
  initial_expulsion_count_ = simulator_.get_counter_total("forced_expulsion_count");
  SimulatedDisk& disk = *pick(cluster_.disks);
  disk.get_options().minimum_latency = 1s;
  disk.get_options().maximum_latency = simulator_.get_random_duration(1s, 4s);
  schedule_end(24h, [&disk] { disk.get_options() = {}; });
  return {};
}

void FaultInjector::heal() {
  log("heal");
  ++heal_count_;
  if (initial_expulsion_count_.value_or(kInfinity) < simulator_.get_counter_total("forced_expulsion_count"))
    throw std::runtime_error("the fault of one disk has caused an expulsion");
  for (const auto& [id, action] : std::exchange(pending_ends_, {})) action();
  // A step is charged in advance at the rate of the overload, which would otherwise outlast the faults.
  for (const auto& process : simulator_.get_processes()) {
    if (const Duration time = process->cancel_remaining_cpu_time(); time >= 1ms)
      log(fmt::format("cancel {} ms of the overload of {}", time / 1ms, process->get_host()));
  }
  simulator_.get_network().get_options() = {};
}

void FaultInjector::replace_lost_disks() {
  for (SimulatedProcess* process : cluster_.block_servers) {
    if (lost_block_servers_.erase(process) > 0) process->restart();
  }
}

std::optional<DiskId> FaultInjector::pick_dispensable_disk() {
  if (simulator_.get_config().fault_tolerance == 0) return std::nullopt;
  return victims_.empty() ? simulator_.get_random_below(cluster_.disks.size()) : victims_.begin()->first;
}

void FaultInjector::crash_process() { crash(pick_process(), pick_duration()); }

void FaultInjector::crash_many_processes() {
  for (const auto* group : {&nodes_, &cluster_.managers, &failing_block_servers_}) {
    const double probability = 0.5 * static_cast<double>(simulator_.get_random_below(3));
    for (SimulatedProcess* process : *group) {
      if (simulator_.get_random_bool(probability)) crash(*process, pick_duration());
    }
  }
}

void FaultInjector::pause_process() { pause(pick_process(), pick_duration()); }

void FaultInjector::pause(SimulatedProcess& process, Duration duration) {
  if (process.is_crashed()) return;
  log("pause " + process.get_host());
  process.pause(simulator_.get_random_below(20));
  schedule_end(duration, [this, &process] {
    log("resume " + process.get_host());
    if (!process.is_crashed()) process.resume();
  });
}

void FaultInjector::partition_processes() { partition(pick_process(), pick_duration()); }

std::set<std::string> FaultInjector::partition(SimulatedProcess& partitioned, Duration duration) {
  std::set<std::string> nodes;
  const std::string& first = partitioned.get_host();
  // The hosts that it loses: all, a random subset, or those of one role.
  const std::string prefix = pick<std::string>({"", "", "", "node", "manager", "block-server"});
  const bool is_total = simulator_.get_random_bool(0.6);
  const uint64_t direction = simulator_.get_random_below(3);
  for (const auto& process : simulator_.get_processes()) {
    const std::string second = process->get_host();
    if (second == first || !second.starts_with(prefix) || (!is_total && simulator_.get_random_bool(0.7)))
      continue;
    log(fmt::format("partition {} {} {}", first, std::array{"->", "<-", "<->"}[direction], second));
    if (second.starts_with("node")) nodes.insert(second);
    if (direction != 1) simulator_.get_network().partition_one_way(first, second);
    if (direction != 0) simulator_.get_network().partition_one_way(second, first);
    schedule_end(duration, [=, this] { simulator_.get_network().heal(first, second); });
  }
  schedule_end(duration, [=, this] { log("end of the partition of " + first); });
  return nodes;
}

void FaultInjector::reset_connections() {
  SimulatedProcess& process = pick_process();
  log("reset the connections of " + process.get_host());
  simulator_.get_network().reset_connections(process);
}

void FaultInjector::damage_disk() {
  auto& [id, snapshot] = *std::next(victims_.begin(), simulator_.get_random_below(victims_.size()));
  SimulatedDisk& disk = *cluster_.disks[id];
  SimulatedProcess& process = *cluster_.block_servers[id];
  if (lost_block_servers_.contains(&process)) return;
  const uint64_t choice = simulator_.get_random_below(only_wipes_ ? 2 : 6);
  log(fmt::format(
      "{} disk {}",
      std::array{"lose", "wipe", "roll back", "snapshot", "corrupt", "make sectors unreadable on"}[choice],
      id));
  if (choice == 3) {
    snapshot = disk.take_snapshot();
  } else if (choice >= 4) {
    has_corrupted_sectors_ = true;
    // The first sectors hold the superblock, without which a disk counts as foreign.
    for (const auto& [sector, data] : disk.take_snapshot()) {
      if (sector < 2 || !simulator_.get_random_bool(0.02)) continue;
      // The next sector may be unused.
      choice == 4 ? disk.corrupt_sector(sector)
                  : disk.make_unreadable(sector + simulator_.get_random_below(2));
    }
  } else {
    crash(process, pick_duration());
    disk.restore_snapshot(choice == 2 ? snapshot : SimulatedDisk::Snapshot());
    if (choice == 0) lost_block_servers_.insert(&process);
  }
}

void FaultInjector::lose_tolerated_disks() {
  // A stripe of a node that could reach only a few disks has no more parity than the fault tolerance.
  // Neither has any new stripe after an added disk has made the failure groups unequal.
  const bool has_additional_parity = simulator_.get_counter_total("probe_space_parity_reduced") == 0 &&
                                     (simulator_.get_counter_total("probe_space_base_parity") == 0 ||
                                      simulator_.get_counter_total("probe_disk_added") == 0);
  for (DiskId id = 0; id < cluster_.disks.size(); ++id) {
    const bool is_tolerated =
        victims_.contains(id) ||
        (has_additional_parity && simulator_.get_config().block_servers[id].is_data_only);
    if (!is_tolerated || !lost_block_servers_.insert(cluster_.block_servers[id]).second) continue;
    log(fmt::format("lose disk {}", id));
    crash(*cluster_.block_servers[id], 0s);
    cluster_.disks[id]->restore_snapshot({});
  }
  simulator_.get_environment().count_event("probe_tolerated_disks_lost");
}

void FaultInjector::slow_down_disk() {
  SimulatedDisk& disk = *pick(cluster_.disks);
  disk.get_options().maximum_latency = simulator_.get_random_duration(5ms, 300ms);
  schedule_end(pick_duration(), [&disk] { disk.get_options() = {}; });
}

void FaultInjector::stall_disks() {
  for (uint64_t count = 1 + simulator_.get_random_below(2); count > 0; --count) {
    const auto server = std::ranges::find(cluster_.block_servers, pick(failing_block_servers_));
    stall_disk(server - cluster_.block_servers.begin(), pick_duration());
  }
}

void FaultInjector::stall_disk(DiskId id, Duration duration) {
  SimulatedDisk& disk = *cluster_.disks[id];
  if (simulator_.get_random_bool(0.5)) {
    log(fmt::format("hang disk {}", id));
    disk.set_hung(true);
  } else {
    DiskOptions& options = disk.get_options();
    options.maximum_latency = simulator_.get_random_duration(1s, 15s);
    options.minimum_latency = simulator_.get_random_bool(0.5) ? options.maximum_latency : 0s;
    log(fmt::format("delay the operations of disk {} by {} to {} ms", id, options.minimum_latency / 1ms,
                    options.maximum_latency / 1ms));
  }
  schedule_end(duration, [this, id, &disk] {
    log(fmt::format("end of the stall of disk {}", id));
    disk.get_options() = {};
    disk.set_hung(false);
  });
}

// The errors are transient, so all disks may have them at once.
void FaultInjector::fail_disk_reads() {
  const double probability = pick<double>({0.1, 0.5, 1.0, 1.0});
  const std::vector<SimulatedDisk*> disks =
      simulator_.get_random_bool(0.5) ? cluster_.disks : std::vector{pick(cluster_.disks)};
  log(fmt::format("fail reads of {} disks with probability {}", disks.size(), probability));
  for (SimulatedDisk* disk : disks) disk->get_options().read_error_probability = probability;
  schedule_end(pick_duration(), [this, disks] {
    log("end of the read errors");
    for (SimulatedDisk* disk : disks) disk->get_options().read_error_probability = 0;
  });
}

void FaultInjector::overload_process() {
  SimulatedProcess& process = pick_process();
  const Duration cpu_time = simulator_.get_random_duration(0ms, pick<Duration>({5ms, 50ms, 500ms}));
  log(fmt::format("overload {} with up to {} us for each resumption", process.get_host(), cpu_time / 1us));
  process.set_cpu_time(cpu_time);
  process.set_external_cpu_load({.utilization = 0.5, .stolen_fraction = 0.5});
  schedule_end(pick_duration(), [this, &process] {
    log("end of the overload of " + process.get_host());
    process.set_cpu_time(base_cpu_time_);
    process.set_external_cpu_load({});
  });
}

// Lasts until heal.
void FaultInjector::start_crash_loop(SimulatedProcess& process) {
  const Duration downtime = pick_duration();
  crash(process, downtime);
  const uint64_t heal_count = heal_count_;
  simulator_.schedule_after(downtime + pick_duration(), [this, &process, heal_count] {
    if (heal_count == heal_count_) start_crash_loop(process);
  });
}

SimulatedProcess& FaultInjector::pick_process() {
  return *pick(*pick(std::vector{&nodes_, &nodes_, &cluster_.managers, &failing_block_servers_}));
}

void FaultInjector::crash(SimulatedProcess& process, Duration downtime) {
  if (process.is_crashed()) return;
  const bool loses_power = simulator_.get_random_bool(0.5);
  log((loses_power ? "cut the power of " : "kill ") + process.get_host());
  process.crash(loses_power ? CrashKind::kPowerLoss : CrashKind::kKill);
  schedule_end(downtime, [this, &process] {
    if (lost_block_servers_.contains(&process)) return;
    log("restart " + process.get_host());
    process.restart();
  });
}

Duration FaultInjector::pick_duration() {
  const Duration lease = simulator_.get_config().lease_duration;
  return simulator_.get_random_duration(1ms, pick(std::vector{lease / 50, lease / 2, lease * 3}));
}

void FaultInjector::schedule_end(Duration delay, std::function<void()> action) {
  const uint64_t id = ++end_count_;
  pending_ends_[id] = std::move(action);
  simulator_.schedule_after(delay, [this, id] {
    const auto entry = pending_ends_.extract(id);
    if (!entry.empty()) entry.mapped()();
  });
}

void FaultInjector::log(const std::string& description) {
  simulator_.get_environment().logger.warn("{}", description);
}

}  // namespace gyrefs
