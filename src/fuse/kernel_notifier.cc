#include "fuse/kernel_notifier.h"

#include <sys/eventfd.h>

#include <boost/asio/packaged_task.hpp>
#include <boost/asio/post.hpp>
#include <future>

#include "fuse/notifications.h"

namespace gyrefs::fuse {
namespace {

void write_notifications(int descriptor, const Notification& notification) {
  for (const Range range : notification.outdated_ranges)
    write_invalidation(descriptor, notification.node_id, range);
  if (notification.minimum_size > 0)
    write_minimum_size(descriptor, notification.node_id, notification.minimum_size);
}

}  // namespace

Result<std::unique_ptr<KernelNotifier>> KernelNotifier::create(Runtime& runtime, int device_descriptor) {
  const int event = eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK);
  if (event < 0) return make_system_error(errno, "cannot create the notifier's eventfd");
  auto notifier = std::make_unique<KernelNotifier>(runtime, event);
  std::packaged_task<Result<int>()> isolation(
      std::bind_front(isolate_thread, device_descriptor, std::vector{event}));
  ASSIGN_OR_RETURN(notifier->descriptor_, boost::asio::post(notifier->thread_, std::move(isolation)).get());
  return notifier;
}

KernelNotifier::KernelNotifier(Runtime& runtime, int event_descriptor)
    : completions_(get_io_context(runtime), event_descriptor), tasks_(runtime) {
  tasks_.spawn(count_completions());
}

KernelNotifier::~KernelNotifier() { thread_.join(); }

Task<> KernelNotifier::send_notification(Notification notification) {
  const uint64_t number = ++started_count_;
  boost::asio::post(thread_,
                    [this, event = completions_.native_handle(), notification = std::move(notification)] {
                      write_notifications(descriptor_, notification);
                      eventfd_write(event, 1);
                    });
  while (finished_count_ < number) co_await finished_.wait();
}

Task<> KernelNotifier::count_completions() {
  while (true) {
    co_await wait_until_ready(completions_, Descriptor::wait_read);
    if (eventfd_t count = 0; eventfd_read(completions_.native_handle(), &count) == 0)
      finished_count_ += count;
    finished_.notify_all();
  }
}

}  // namespace gyrefs::fuse
