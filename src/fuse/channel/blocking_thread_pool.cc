#include "fuse/channel/blocking_thread_pool.h"

#include <absl/cleanup/cleanup.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <array>
#include <condition_variable>
#include <deque>
#include <map>
#include <mutex>
#include <thread>

#include "fuse/channel/device.h"
#include "runtime/linux/clocks.h"
#include "runtime/linux/descriptor_table.h"
#include "runtime/linux/raw_calls.h"
#include "runtime/linux/thread_priority.h"

namespace gyrefs::fuse {
namespace {

constexpr Duration kIdleThreadTimeout = 10s;
// kNotificationQueue gets a further thread only if none of its functions has started for this long.
constexpr Duration kBlockedQueueDelay = 1ms;

}  // namespace

struct BlockingThreadPool::Job {
  Function function;
  // Event loop only.
  Event& finished;
  std::atomic<bool> has_started = false;
  std::atomic<bool> is_cancelled = false;
};

struct BlockingThreadPool::Queue {
  std::deque<std::shared_ptr<Job>> jobs;
  std::condition_variable job_added;
  size_t thread_count = 0;
  size_t idle_thread_count = 0;
  // Of a function or a thread.
  TimePoint last_start_time;
};

struct BlockingThreadPool::SharedState : std::enable_shared_from_this<SharedState> {
  enum class Supply : uint8_t { kNoThread, kBusyThreads, kThreadForEachJob };

  // Adds `job` unless it is null, and starts a thread if the queue needs one.
  Supply update_queue(QueueId queue_id, std::shared_ptr<Job> job);
  void serve_queue(QueueId queue_id);

  size_t max_thread_count = 0;
  int device_descriptor = -1;
  // An eventfd. Each thread has a copy of it.
  const int completion_descriptor = eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK);
  std::mutex mutex;
  std::map<QueueId, std::shared_ptr<Queue>> queues;
  std::vector<std::shared_ptr<Job>> finished_jobs;
  bool is_stopped = false;
};

auto BlockingThreadPool::SharedState::update_queue(QueueId queue_id, std::shared_ptr<Job> job) -> Supply {
  std::unique_lock lock(mutex);
  if (!queues.contains(queue_id)) queues[queue_id] = std::make_shared<Queue>();
  const std::shared_ptr<Queue> queue = queues[queue_id];
  if (job != nullptr) queue->jobs.push_back(std::move(job));
  const bool may_grow = queue_id == kNotificationQueue
                            ? get_boot_time() >= queue->last_start_time + kBlockedQueueDelay
                            : queue->thread_count < max_thread_count;
  if (queue->thread_count == 0 || (queue->jobs.size() > queue->idle_thread_count && may_grow)) {
    queue->last_start_time = get_boot_time();
    try {
      std::thread(&SharedState::serve_queue, shared_from_this(), queue_id).detach();
      ++queue->thread_count;
      ++queue->idle_thread_count;
    } catch (const std::system_error&) {
      if (queue->thread_count == 0) return Supply::kNoThread;
    }
  }
  const bool has_enough_threads = queue->jobs.size() <= queue->idle_thread_count;
  // A thread that wakes while the mutex is held would sleep once more.
  lock.unlock();
  queue->job_added.notify_one();
  return has_enough_threads ? Supply::kThreadForEachJob : Supply::kBusyThreads;
}

void BlockingThreadPool::SharedState::serve_queue(QueueId queue_id) {
  if (queue_id == kNotificationQueue) {
    isolate_thread(device_descriptor, {completion_descriptor});
  } else {
    unshare_descriptor_table({completion_descriptor});
  }
  if (queue_id == kNotificationQueue || queue_id == kSpliceBarrierQueue || queue_id == kSpliceSearchQueue ||
      queue_id >= kFirstMountSearchQueue)
    raise_thread_priority();
  std::unique_lock lock(mutex);
  Queue& queue = *queues.at(queue_id);
  while (true) {
    queue.job_added.wait_for(lock, kIdleThreadTimeout, [&] { return is_stopped || !queue.jobs.empty(); });
    const bool is_permanent = queue_id == kNotificationQueue && queue.thread_count == 1;
    if (is_stopped || (queue.jobs.empty() && !is_permanent)) break;
    if (queue.jobs.empty()) continue;
    std::shared_ptr<Job> job = std::move(queue.jobs.front());
    queue.jobs.pop_front();
    --queue.idle_thread_count;
    queue.last_start_time = get_boot_time();
    job->has_started = true;
    lock.unlock();
    std::exchange(job->function, nullptr)(job->is_cancelled);
    // The thread counts as idle before the waiter can add its next job.
    lock.lock();
    ++queue.idle_thread_count;
    finished_jobs.push_back(std::move(job));
    if (finished_jobs.size() > 1) continue;
    lock.unlock();
    uint64_t increment = 1;
    write_raw(completion_descriptor, std::array{iovec{&increment, sizeof(increment)}});
    lock.lock();
  }
  --queue.idle_thread_count;
  if (--queue.thread_count == 0 && queue.jobs.empty()) queues.erase(queue_id);
}

BlockingThreadPool::BlockingThreadPool(const Environment& environment, size_t max_thread_count_per_queue)
    : state_(std::make_shared<SharedState>()),
      completion_descriptor_(get_io_context(environment.runtime), state_->completion_descriptor),
      tasks_(environment.tasks) {
  state_->max_thread_count = max_thread_count_per_queue;
  tasks_.spawn(receive_completions());
}

BlockingThreadPool::~BlockingThreadPool() {
  const std::lock_guard lock(state_->mutex);
  state_->is_stopped = true;
  for (auto& [queue_id, queue] : state_->queues) queue->job_added.notify_all();
}

Status BlockingThreadPool::start_notification_queue(int device_descriptor) {
  state_->device_descriptor = device_descriptor;
  if (state_->update_queue(kNotificationQueue, nullptr) != SharedState::Supply::kNoThread) return {};
  return make_system_error(EAGAIN, "cannot start a notifier thread");
}

Task<bool> BlockingThreadPool::run_function(QueueId queue_id, Function function, TimePoint deadline) {
  GYREFS_CHECK(queue_id != kNotificationQueue || state_->device_descriptor >= 0);
  Event finished;
  const std::shared_ptr<Job> job(new Job{std::move(function), finished});
  const absl::Cleanup cancel_job = [&job, &finished, queue_id, state = state_] {
    if (finished.is_set()) return;
    job->is_cancelled = true;
    const std::lock_guard lock(state->mutex);
    if (state->queues.contains(queue_id)) std::erase(state->queues[queue_id]->jobs, job);
  };
  const SharedState::Supply supply = state_->update_queue(queue_id, job);
  if (supply == SharedState::Supply::kNoThread) co_return false;
  // A timer outlasts a job that starts at once, and would wake the event loop again.
  while (queue_id == kNotificationQueue && supply == SharedState::Supply::kBusyThreads && !job->has_started &&
         get_boot_time() < deadline) {
    if (co_await finished.wait_until(get_boot_time() + kBlockedQueueDelay)) co_return true;
    state_->update_queue(queue_id, nullptr);
  }
  co_return co_await finished.wait_until(deadline);
}

Task<> BlockingThreadPool::receive_completions() {
  while (true) {
    co_await wait_until_ready(completion_descriptor_, Descriptor::wait_read);
    eventfd_t count = 0;
    eventfd_read(state_->completion_descriptor, &count);
    const std::lock_guard lock(state_->mutex);
    for (const std::shared_ptr<Job>& job : state_->finished_jobs) {
      if (!job->is_cancelled) job->finished.set();
    }
    state_->finished_jobs.clear();
  }
}

}  // namespace gyrefs::fuse
