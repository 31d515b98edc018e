#pragma once

#include "simulation/simulated_cluster.h"

namespace gyrefs {

// Injects random faults within the fault model. Each run enables a random subset of the kinds.
class FaultInjector {
 public:
  FaultInjector(Simulator& simulator, SimulatedCluster& cluster, std::vector<SimulatedProcess*> nodes);

  // Starts one fault, and schedules its end.
  void inject_fault();
  // Half of the later faults pause or isolate one node or all nodes for one to three lease periods.
  void add_lease_faults();
  // Kills, pauses or partitions one process, stalls its disk or restarts it repeatedly, until heal. Returns
  // the hosts that need not make progress: that process, and the nodes that have lost their link to it if it
  // is the leader and at least half of the nodes still reach it.
  std::set<std::string> inject_lasting_fault();
  // Delays the operations of one disk by 1 to 4 s, which keeps it in service, until heal. Returns no host.
  std::set<std::string> inject_lasting_slow_disk();
  // Ends every fault, except for the loss of disks. Throws if a lasting fault of a disk has expelled a
  // member.
  void heal();
  // Starts the block servers of lost disks on empty ones.
  void replace_lost_disks();
  // Returns a disk whose absence, together with these faults, stays within the fault tolerance.
  std::optional<DiskId> pick_dispensable_disk();
  // Returns true if these faults leave the fault tolerance for the absence of any one disk.
  bool is_any_disk_dispensable() const {
    return simulator_.get_config().fault_tolerance > 0 && victims_.empty();
  }
  bool has_corrupted_sectors() const { return has_corrupted_sectors_; }

 private:
  using Fault = void (FaultInjector::*)();

  void crash_process();
  void crash_many_processes();
  void pause_process();
  void interrupt_leases();
  void pause(SimulatedProcess& process, Duration duration);
  // Returns the nodes that lose their link to `process`.
  std::set<std::string> partition(SimulatedProcess& process, Duration duration);
  void partition_processes();
  void reset_connections();
  void damage_disk();
  // Destroys the disks of f failure groups, and a data-only disk if the parity covers that.
  void lose_tolerated_disks();
  void slow_down_disk();
  void stall_disks();
  // Makes a disk hang, or take seconds for each operation.
  void stall_disk(DiskId disk, Duration duration);
  void fail_disk_reads();
  void overload_process();
  void start_crash_loop(SimulatedProcess& process);

  template <typename T>
  T pick(const std::vector<T>& values) {
    return values[simulator_.get_random_below(values.size())];
  }
  SimulatedProcess& pick_process();
  void crash(SimulatedProcess& process, Duration downtime);
  Duration pick_duration();
  void schedule_end(Duration delay, std::function<void()> action);
  void log(const std::string& description);

  Simulator& simulator_;
  SimulatedCluster& cluster_;
  std::vector<SimulatedProcess*> nodes_;
  std::vector<Fault> faults_;
  // The block servers that may fail. If disks can be damaged, those of f failure groups.
  std::vector<SimulatedProcess*> failing_block_servers_;
  // The disks that may be wiped, rolled back, corrupted or lost, with an earlier state of each.
  std::map<DiskId, SimulatedDisk::Snapshot> victims_;
  bool only_wipes_ = false;
  // The CPU time of one resumption in every process, while none is overloaded.
  Duration base_cpu_time_{};
  bool has_corrupted_sectors_ = false;
  std::set<SimulatedProcess*> lost_block_servers_;
  std::map<uint64_t, std::function<void()>> pending_ends_;
  uint64_t end_count_ = 0;
  uint64_t heal_count_ = 0;
  // At the start of a lasting fault of a disk.
  std::optional<uint64_t> initial_expulsion_count_;
};

}  // namespace gyrefs
