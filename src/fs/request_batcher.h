#pragma once

#include <functional>
#include <map>

#include "runtime/environment.h"
#include "runtime/synchronization.h"

namespace gyrefs::fs {

// Folds concurrent requests on one inode into batches, which run one at a time. A request never joins a batch
// that has started.
template <typename Request>
class RequestBatcher {
 public:
  using Batch = std::vector<std::shared_ptr<Request>>;
  // Stores its results in the requests.
  using Processor = std::function<Task<Status>(InodeId, const Batch&)>;

  RequestBatcher(const Environment& environment, Processor processor)
      : processor_(std::move(processor)), tasks_(environment.tasks) {}

  // Returns the status of the batch that contained `request`.
  Task<Status> submit(InodeId inode, std::shared_ptr<Request> request) {
    const auto [entry, is_idle] = next_batches_.try_emplace(inode);
    if (is_idle) tasks_.spawn(run_batches(inode));
    if (entry->second == nullptr) entry->second = std::make_shared<PendingBatch>();
    const std::shared_ptr<PendingBatch> batch = entry->second;
    batch->requests.push_back(std::move(request));
    co_await batch->finished.wait();
    co_return batch->status;
  }

 private:
  struct PendingBatch {
    Batch requests;
    Status status;
    Event finished;
  };

  Task<> run_batches(InodeId inode) {
    while (const std::shared_ptr<PendingBatch> batch = std::exchange(next_batches_.at(inode), nullptr)) {
      batch->status = co_await processor_(inode, batch->requests);
      batch->finished.set();
    }
    next_batches_.erase(inode);
  }

  Processor processor_;
  // Has an entry, which may be null, while run_batches runs for the inode.
  std::map<InodeId, std::shared_ptr<PendingBatch>> next_batches_;
  TaskGroup tasks_;
};

}  // namespace gyrefs::fs
