#pragma once

#include <boost/asio/thread_pool.hpp>
#include <memory>
#include <vector>

#include "fuse/page_cache_tracker.h"

namespace gyrefs::fuse {

// Sends notifications to the kernel from a thread of its own, because they wait for locked pages.
class KernelNotifier {
 public:
  static Result<std::unique_ptr<KernelNotifier>> create(Runtime& runtime, int device_descriptor);
  explicit KernelNotifier(Runtime& runtime) : runtime_(runtime) {}
  // Waits for the notifications in progress.
  ~KernelNotifier();

  Task<> send_notification(Notification notification);

 private:
  Runtime& runtime_;
  // Valid in the thread only.
  int descriptor_ = -1;
  boost::asio::thread_pool thread_{1};
};

}  // namespace gyrefs::fuse
