#pragma once

#include <boost/asio/thread_pool.hpp>
#include <memory>
#include <vector>

#include "fuse/page_cache_tracker.h"

namespace gyrefs::fuse {

// Sends notifications to the kernel from a thread of its own, because they wait for locked pages.
//
// The thread has a private descriptor table with only a clone of the device in it. If the process is killed
// while the thread waits for a page, the main descriptor is closed all the same, which fails the READ that
// holds the page. With a shared table, neither the process nor the reader could ever end.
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
