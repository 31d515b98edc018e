#pragma once

#include <functional>
#include <map>
#include <set>

#include "base/types.h"
#include "runtime/environment.h"
#include "runtime/synchronization.h"

namespace gyrefs::fs {

// Combines the concurrent reports about one inode. A report never joins a batch that has started.
//
// Unlike those of a Batcher, the batches can overlap: one that waits for a silent node must not keep later
// reports from the other nodes. The number of batches depends on the elapsed time, and not on the reports.
class ReportBatcher {
 public:
  // The minimum time between the starts of two batches.
  static constexpr Duration kMinInterval = 50ms;
  // Each unfinished batch adds this to that time.
  static constexpr Duration kOverlapInterval = 200ms;

  using Processor = std::function<Task<>(InodeId, std::set<Incarnation> reporters)>;

  ReportBatcher(const Environment& environment, Processor processor)
      : runtime_(environment.runtime), processor_(std::move(processor)), tasks_(environment.tasks) {}

  // Returns after a run of the processor that has started after this call.
  Task<> submit_report(InodeId inode, Incarnation reporter);

 private:
  struct Batch {
    std::set<Incarnation> reporters;
    Event finished;
  };
  struct Queue {
    // Null unless a report waits for the start of its batch.
    std::shared_ptr<Batch> next_batch;
    int64_t running_count = 0;
    Condition changed;
  };

  Task<> start_batches(InodeId inode);
  Task<> run_batch(InodeId inode, std::shared_ptr<Batch> batch);

  Runtime& runtime_;
  Processor processor_;
  // Has an entry while start_batches runs for the inode.
  std::map<InodeId, Queue> queues_;
  TaskGroup tasks_;
};

}  // namespace gyrefs::fs
