#pragma once

#include <boost/asio/thread_pool.hpp>
#include <memory>
#include <vector>

#include "fuse/page_cache_tracker.h"
#include "runtime/linux/event_loop.h"

namespace gyrefs::fuse {

// Sends notifications to the kernel from a thread of its own, because they wait for locked pages.
class KernelNotifier {
 public:
  static Result<std::unique_ptr<KernelNotifier>> create(Runtime& runtime, int device_descriptor);
  // Takes ownership of the eventfd `event_descriptor`.
  KernelNotifier(Runtime& runtime, int event_descriptor);
  // Waits for the notifications in progress.
  ~KernelNotifier();

  Task<> send_notification(Notification notification);

 private:
  Task<> count_completions();

  // Counts finished notifications. Runtime::post needs descriptors that the thread does not have.
  Descriptor completions_;
  uint64_t started_count_ = 0;
  uint64_t finished_count_ = 0;
  Condition finished_;
  // Valid in the thread only.
  int descriptor_ = -1;
  boost::asio::thread_pool thread_{1};
  TaskGroup tasks_;
};

}  // namespace gyrefs::fuse
