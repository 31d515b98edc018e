#pragma once

#include <atomic>
#include <functional>
#include <memory>

#include "runtime/environment.h"
#include "runtime/linux/event_loop.h"

namespace gyrefs::fuse {

// Runs the functions that an application or a kernel lock can block for any time. Each queue has threads of
// its own, so a blocked function delays only that queue. Event loop of a LinuxRuntime only.
//
// A thread starts on demand, ends when it is idle, and is never joined. It has a private descriptor table, so
// that the device is closed when the process is killed, even if the thread waits for a page of this mount.
class BlockingThreadPool {
 public:
  // Captures by value, and uses no descriptor that it has not opened.
  // `is_cancelled` becomes true if run_function times out or is cancelled.
  using Function = std::function<void(const std::atomic<bool>& is_cancelled)>;
  // The id of the user who can block the function, or one of these constants.
  using QueueId = uint64_t;
  static constexpr QueueId kSpliceBarrierQueue = QueueId{1} << 32;
  // Has no thread limit, because a notification can stay blocked until a later one has finished.
  static constexpr QueueId kNotificationQueue = kSpliceBarrierQueue + 1;
  // A read of /proc/TID/cgroup takes a global lock of the kernel.
  static constexpr QueueId kCgroupQueue = kNotificationQueue + 1;
  // A read of /proc/PID/maps waits for the mmap_lock of that process.
  static constexpr QueueId kMappingScanQueue = kCgroupQueue + 1;
  // For the search that splice barriers share. Both have the event loop's priority: other nodes wait for
  // them.
  static constexpr QueueId kSpliceSearchQueue = kMappingScanQueue + 1;
  // Plus the id of the user. For inspections on which no request depends.
  static constexpr QueueId kFirstPrefetchQueue = QueueId{2} << 32;
  // Plus the id of the user. For the copies of split writes, which can wait for many pages of any file.
  static constexpr QueueId kFirstCopyQueue = QueueId{3} << 32;
  // Plus the id of the user. For inspections on which a page READ depends. They must not access the memory of
  // a caller, because that access can wait for the READ.
  static constexpr QueueId kFirstThreadStateQueue = QueueId{4} << 32;
  // Plus the id of the user. Like kNotificationQueue, these queues have the event loop's priority, because
  // other nodes can wait for them.
  static constexpr QueueId kFirstMountSearchQueue = QueueId{5} << 32;

  explicit BlockingThreadPool(const Environment& environment, size_t max_thread_count_per_queue = 8);
  ~BlockingThreadPool();

  // Lets the functions of kNotificationQueue use `device_descriptor`. That queue keeps one thread from now
  // on, because a user can exhaust the machine's thread ids.
  Status start_notification_queue(int device_descriptor);
  // Returns false if `function` has not finished by `deadline`. It then does not start any more.
  Task<bool> run_function(QueueId queue_id, Function function, TimePoint deadline);

 private:
  struct Job;
  struct Queue;
  struct SharedState;

  Task<> receive_completions();

  std::shared_ptr<SharedState> state_;
  Descriptor completion_descriptor_;
  TaskGroup tasks_;
};

}  // namespace gyrefs::fuse
