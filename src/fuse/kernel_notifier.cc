#include "fuse/kernel_notifier.h"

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
  auto notifier = std::make_unique<KernelNotifier>(runtime);
  std::packaged_task<Result<int>()> isolation(std::bind_front(isolate_thread, device_descriptor));
  ASSIGN_OR_RETURN(notifier->descriptor_, boost::asio::post(notifier->thread_, std::move(isolation)).get());
  return notifier;
}

KernelNotifier::~KernelNotifier() { thread_.join(); }

Task<> KernelNotifier::send_notification(Notification notification) {
  const auto finished = std::make_shared<Event>();
  boost::asio::post(thread_, [this, finished, notification = std::move(notification)]() mutable {
    write_notifications(descriptor_, notification);
    runtime_.post([event = finished] { event->set(); });
  });
  co_await finished->wait();
}

}  // namespace gyrefs::fuse
