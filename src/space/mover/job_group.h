#pragma once

#include <set>

#include "runtime/environment.h"
#include "space/extent.h"

namespace gyrefs::space {

// Concurrent jobs of the data mover, at most one for each region.
class JobGroup {
 public:
  explicit JobGroup(TaskGroup* parent) : tasks_(parent) {}

  size_t get_count() const { return regions_.size(); }
  bool contains(RegionId id) const { return regions_.contains(id); }
  // `id` has no job.
  void spawn(RegionId id, Task<> job) {
    regions_.insert(id);
    tasks_.spawn(run_job(id, std::move(job)));
  }
  Task<> wait_for_count_below(size_t limit) {
    while (get_count() >= limit) co_await job_finished_.wait();
  }
  Task<> join() { return wait_for_count_below(1); }

 private:
  Task<> run_job(RegionId id, Task<> job) {
    co_await job;
    regions_.erase(id);
    job_finished_.notify_all();
  }

  std::set<RegionId> regions_;
  Condition job_finished_;
  TaskGroup tasks_;
};

}  // namespace gyrefs::space
