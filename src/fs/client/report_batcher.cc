#include "fs/client/report_batcher.h"

namespace gyrefs::fs {

Task<> ReportBatcher::submit_report(InodeId inode, Incarnation reporter) {
  const auto [entry, is_idle] = queues_.try_emplace(inode);
  if (is_idle) tasks_.spawn(start_batches(inode));
  Queue& queue = entry->second;
  if (queue.next_batch == nullptr) {
    queue.next_batch = std::make_shared<Batch>();
    queue.changed.notify_all();
  }
  const std::shared_ptr<Batch> batch = queue.next_batch;
  batch->reporters.insert(reporter);
  co_await batch->finished.wait();
}

Task<> ReportBatcher::start_batches(InodeId inode) {
  Queue& queue = queues_.at(inode);
  TimePoint last_start_time = TimePoint::min();
  while (true) {
    const TimePoint start_time = last_start_time + kMinInterval + queue.running_count * kOverlapInterval;
    if (runtime_.get_time() < start_time) {
      co_await queue.changed.wait_until(start_time);
    } else if (queue.next_batch != nullptr) {
      last_start_time = runtime_.get_time();
      ++queue.running_count;
      tasks_.spawn(run_batch(inode, std::exchange(queue.next_batch, nullptr)));
    } else if (queue.running_count > 0) {
      co_await queue.changed.wait();
    } else {
      break;
    }
  }
  queues_.erase(inode);
}

Task<> ReportBatcher::run_batch(InodeId inode, std::shared_ptr<Batch> batch) {
  co_await processor_(inode, std::move(batch->reporters));
  batch->finished.set();
  Queue& queue = queues_.at(inode);
  --queue.running_count;
  queue.changed.notify_all();
}

}  // namespace gyrefs::fs
