#pragma once

#include <list>
#include <memory>

#include "fuse/cache/page_cache_tracker.h"

namespace gyrefs::fuse {

// Sends notifications to the kernel from threads of its own, because they wait for locked pages. A further
// thread starts when all others are blocked.
class KernelNotifier {
 public:
  static Result<std::unique_ptr<KernelNotifier>> create(Runtime& runtime, int device_descriptor);
  KernelNotifier(Runtime& runtime, int device_descriptor);
  // Waits for the notifications in progress.
  ~KernelNotifier();

  // Cancelled only together with this object.
  Task<> send_notification(Notification notification);

 private:
  struct Worker;

  Status add_worker();
  Task<std::list<Worker>::iterator> acquire_worker();

  Runtime& runtime_;
  const int device_descriptor_;
  std::list<Worker> workers_;
  // The time at which a worker last got a notification.
  TimePoint last_start_time_;
  Mutex queue_mutex_;
  Condition worker_released_;
};

}  // namespace gyrefs::fuse
