#pragma once

#include <functional>

#include "cluster/membership.h"
#include "fs/node.h"
#include "fuse/cache/invalidation_budget.h"
#include "fuse/channel/device.h"
#include "fuse/supervisor/cache_invalidator.h"
#include "runtime/linux/event_loop.h"

namespace gyrefs::fuse {

// The daemon's side of the supervisor process, which empties the kernel's caches when the lease ends or the
// daemon exits. It starts that process, restarts it, and empties the caches too, so that either of the two
// may be stopped. Event loop only. See docs/internals/supervisor.md.
class Supervisor : public cluster::LeaseListener {
 public:
  // `read_backlog` is called when the process has forwarded requests, and `on_renewal` before a renewed lease
  // is used.
  Supervisor(const Environment& environment, const fs::Node& node, std::string config_path,
             std::shared_ptr<Device> device, InvalidationBudget& budget, std::function<void()> read_backlog,
             std::function<void()> on_renewal);

  // Returns once no freeze of the daemon's cgroup stops the process.
  Task<Status> start();
  // Follows end_lease and the cancellation of the requests. If changes are left unanswered, the process acts
  // as after the daemon's exit from now on, and outlives the daemon until it has failed them (I14).
  void hand_over_changes();
  // Follows end_lease. Ends the process unless it has got changes, and waits for the end of all
  // invalidations, during which requests must still be answered. Without this call, the process treats the
  // destruction as the daemon's exit.
  Task<> stop();

  // For a shutdown. From now on the lease of the kernel's caches can only be shortened.
  void ignore_renewals() { ignores_renewals_ = true; }

  void set_lease_end(TimePoint end) override;
  Task<> end_lease() override;
  Task<Duration> wait_for_invalidation_time(Duration previous_time) override {
    return budget_.wait_for_requested_time(previous_time);
  }
  void set_granted_invalidation_time(Duration time) override { budget_.set_granted_time(time); }

 private:
  Task<Status> spawn_process();
  Task<> monitor_process();
  Task<> reap_process();
  Task<> monitor_lease();

  Environment environment_;
  const fs::Node& node_;
  const std::string config_path_;
  const std::shared_ptr<Device> device_;
  const std::shared_ptr<SharedState> state_;
  InvalidationBudget& budget_;
  const std::function<void()> read_backlog_;
  const std::function<void()> on_renewal_;
  CacheInvalidator invalidator_;
  // The kernel has cached nothing since the last invalidation.
  bool are_caches_empty_ = true;
  bool ignores_renewals_ = false;
  uint64_t renewal_count_ = 0;
  Condition changed_;

  Descriptor timer_;
  Descriptor socket_;
  // 0 while there is no process.
  pid_t process_id_ = 0;
  TaskGroup tasks_;
};

}  // namespace gyrefs::fuse
