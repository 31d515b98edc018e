#pragma once

#include <set>

#include "fixtures/cluster_fixture.h"

namespace gyrefs::cluster {

// Checks the contracts of ClusterView and Membership after every event of a simulation.
class InvariantChecker {
 public:
  InvariantChecker(Simulator& simulator, const ClusterFixture& cluster)
      : simulator_(simulator), cluster_(cluster), tasks_(simulator.get_environment().tasks) {}

  // Returns the time until `predicate` became true, or Duration::max() after `time_limit` or a violation.
  Duration run_until(const std::function<bool()>& predicate, Duration time_limit);
  void run_for(Duration duration);

  // The newest view that any member has had.
  const ClusterView& get_view() const { return view_; }
  // Describes the first violation. Empty if there has been none.
  const std::string& get_violation() const { return violation_; }
  // Notes a result of ClusterManager::allocate_epoch, whose call began when get_view() had `previous_epoch`.
  void record_allocated_epoch(Epoch epoch, Epoch previous_epoch);

 private:
  void require(bool condition, std::string_view description, uint64_t subject);
  void check_members();
  void adopt_view(const ClusterView& view);
  Task<> check_block_server_refusal(Incarnation incarnation, DiskId disk);

  Simulator& simulator_;
  const ClusterFixture& cluster_;
  ClusterView view_;
  std::set<Epoch> allocated_epochs_;
  std::string violation_;
  TaskGroup tasks_;
};

}  // namespace gyrefs::cluster
