#include "fuse/cache/kernel_notifier.h"

#include <sys/eventfd.h>

#include <boost/asio/packaged_task.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <future>

#include "fuse/channel/notifications.h"
#include "runtime/linux/event_loop.h"

namespace gyrefs::fuse {
namespace {

// A worker that has been busy for this long counts as blocked.
constexpr Duration kBlockedWorkerDelay = 1ms;
constexpr ptrdiff_t kMaxIdleWorkerCount = 4;

void write_notifications(int descriptor, const Notification& notification) {
  for (const Range range : notification.outdated_ranges)
    write_invalidation(descriptor, notification.node_id, range);
  if (notification.minimum_size > 0)
    write_minimum_size(descriptor, notification.node_id, notification.minimum_size);
}

}  // namespace

struct KernelNotifier::Worker {
  Worker(Runtime& runtime, int event_descriptor) : completion(get_io_context(runtime), event_descriptor) {}
  ~Worker() { thread.join(); }

  // An eventfd, because Runtime::post needs descriptors that the thread does not have.
  Descriptor completion;
  // Valid in the thread only.
  int device_descriptor = -1;
  bool is_idle = true;
  boost::asio::thread_pool thread{1};
};

Result<std::unique_ptr<KernelNotifier>> KernelNotifier::create(Runtime& runtime, int device_descriptor) {
  auto notifier = std::make_unique<KernelNotifier>(runtime, device_descriptor);
  RETURN_IF_ERROR(notifier->add_worker());
  return notifier;
}

KernelNotifier::KernelNotifier(Runtime& runtime, int device_descriptor)
    : runtime_(runtime), device_descriptor_(device_descriptor) {}

KernelNotifier::~KernelNotifier() = default;

Status KernelNotifier::add_worker() {
  const int event = eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK);
  if (event < 0) return make_system_error(errno, "cannot create the notifier's eventfd");
  std::list<Worker> added;
  try {
    added.emplace_back(runtime_, event);
  } catch (const boost::system::system_error& error) {
    return make_system_error(error.code().value(), "cannot start a notifier thread");
  }
  Worker& worker = added.back();
  std::packaged_task<Result<int>()> isolation(
      std::bind_front(isolate_thread, device_descriptor_, std::vector{event}));
  ASSIGN_OR_RETURN(worker.device_descriptor, boost::asio::post(worker.thread, std::move(isolation)).get());
  workers_.splice(workers_.end(), added);
  return {};
}

auto KernelNotifier::acquire_worker() -> Task<std::list<Worker>::iterator> {
  const Mutex::Permit lock = co_await queue_mutex_.acquire();
  while (true) {
    const auto worker = std::ranges::find_if(workers_, &Worker::is_idle);
    if (worker != workers_.end()) {
      worker->is_idle = false;
      last_start_time_ = runtime_.get_time();
      co_return worker;
    }
    if (co_await worker_released_.wait_until(last_start_time_ + kBlockedWorkerDelay)) continue;
    last_start_time_ = runtime_.get_time();
    // After a failure, the next attempt follows after the same delay.
    add_worker().IgnoreError();
  }
}

Task<> KernelNotifier::send_notification(Notification notification) {
  const auto worker = co_await acquire_worker();
  const int event = worker->completion.native_handle();
  boost::asio::post(worker->thread,
                    [device = worker->device_descriptor, event, notification = std::move(notification)] {
                      write_notifications(device, notification);
                      eventfd_write(event, 1);
                    });
  for (eventfd_t count = 0; eventfd_read(event, &count) != 0;)
    co_await wait_until_ready(worker->completion, Descriptor::wait_read);
  worker->is_idle = true;
  if (std::ranges::count_if(workers_, &Worker::is_idle) > kMaxIdleWorkerCount) workers_.erase(worker);
  worker_released_.notify_all();
}

}  // namespace gyrefs::fuse
