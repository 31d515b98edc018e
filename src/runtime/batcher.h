#pragma once

#include <functional>
#include <limits>
#include <list>
#include <map>
#include <variant>

#include "base/result.h"
#include "runtime/environment.h"
#include "runtime/synchronization.h"

namespace gyrefs::inline runtime {

// Combines concurrent requests with the same key into batches, which run one at a time and in order. A
// request never joins a batch that has started. A batch whose callers are all cancelled before its start is
// dropped.
template <typename Request = std::monostate, typename Key = std::monostate>
class Batcher {
 public:
  using Batch = std::vector<std::shared_ptr<Request>>;
  // Stores its results in the requests.
  using Processor = std::function<Task<Status>(Key, const Batch&)>;

  Batcher(const Environment& environment, Processor processor,
          size_t max_batch_size = std::numeric_limits<size_t>::max())
      : processor_(std::move(processor)), max_batch_size_(max_batch_size), tasks_(environment.tasks) {}

  // For work without requests: submit returns after a run of `work` that started after its call.
  Batcher(const Environment& environment, std::function<Task<>()> work)
      : Batcher(environment, std::bind_front(run_work, std::move(work))) {}

  // Returns the status of the batch that contained `request`.
  Task<Status> submit(Key key = {}, std::shared_ptr<Request> request = {}) {
    const auto [entry, is_idle] = queues_.try_emplace(key);
    if (is_idle) tasks_.spawn(run_batches(key));
    Queue& queue = entry->second;
    while (!queue.empty() && queue.front().expired()) queue.pop_front();
    std::shared_ptr<PendingBatch> batch = queue.empty() ? nullptr : queue.back().lock();
    if (batch == nullptr || batch->requests.size() == max_batch_size_) {
      batch = std::make_shared<PendingBatch>();
      queue.push_back(batch);
    }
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
  // The callers own a batch until it starts.
  using Queue = std::list<std::weak_ptr<PendingBatch>>;

  static Task<Status> run_work(const std::function<Task<>()>& work, Key, const Batch&) {
    co_await work();
    co_return Status();
  }

  Task<> run_batches(Key key) {
    for (Queue& queue = queues_.at(key); !queue.empty();) {
      const std::shared_ptr<PendingBatch> batch = queue.front().lock();
      queue.pop_front();
      if (batch == nullptr) continue;
      batch->status = co_await processor_(key, batch->requests);
      batch->finished.set();
    }
    queues_.erase(key);
  }

  Processor processor_;
  const size_t max_batch_size_;
  // Has an entry while run_batches runs for the key.
  std::map<Key, Queue> queues_;
  TaskGroup tasks_;
};

}  // namespace gyrefs::inline runtime
