#include "fuse/kernel_notifier.h"

#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <boost/asio/packaged_task.hpp>
#include <boost/asio/post.hpp>
#include <csignal>
#include <future>

#include "fuse/request.h"

namespace gyrefs::fuse {
namespace {

// Errors are ignored: the kernel has then forgotten the inode or ended the connection.
template <typename Body>
void write_notification(int descriptor, fuse_notify_code code, Body body, iovec data = {}) {
  fuse_out_header header{.len = static_cast<uint32_t>(sizeof(header) + sizeof(body) + data.iov_len),
                         .error = code};
  const std::array<iovec, 3> vectors{{{&header, sizeof(header)}, {&body, sizeof(body)}, data}};
  std::ignore = writev(descriptor, vectors.data(), vectors.size());
}

void write_notifications(int descriptor, const Notification& notification) {
  for (const Range range : notification.outdated_ranges) {
    // A length of 0 reaches to the end of the file.
    const int64_t length = range.end > kMaxFileSize ? 0 : static_cast<int64_t>(range.get_length());
    write_notification(
        descriptor, FUSE_NOTIFY_INVAL_INODE,
        fuse_notify_inval_inode_out{notification.inode, static_cast<int64_t>(range.begin), length});
  }
  if (notification.minimum_size > 0) {
    // The kernel raises its cached size before it copies the data, so a store of the last byte from a null
    // pointer changes the size and no page. See journal/fuse-cached-size.md.
    write_notification(descriptor, FUSE_NOTIFY_STORE,
                       fuse_notify_store_out{
                           .nodeid = notification.inode, .offset = notification.minimum_size - 1, .size = 1},
                       {nullptr, 1});
  }
}

// Leaves the calling thread with the standard streams and `clone` as its only descriptors. Returns an errno
// value, or 0.
int isolate_thread(int device_descriptor, int& clone) {
  // A signal handler would write to a descriptor that this thread does not have.
  sigset_t signals;
  sigfillset(&signals);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  if (close_range(device_descriptor + 1, ~0U, CLOSE_RANGE_UNSHARE) != 0) return errno;
  clone = open("/dev/fuse", O_RDWR | O_CLOEXEC);
  uint32_t original = device_descriptor;
  if (clone < 0 || ioctl(clone, FUSE_DEV_IOC_CLONE, &original) != 0) return errno;
  close_range(STDERR_FILENO + 1, clone - 1, 0);
  close_range(clone + 1, ~0U, 0);
  return 0;
}

}  // namespace

Result<std::unique_ptr<KernelNotifier>> KernelNotifier::create(Runtime& runtime, int device_descriptor) {
  auto notifier = std::make_unique<KernelNotifier>(runtime);
  std::future<int> result =
      boost::asio::post(notifier->thread_, std::packaged_task<int()>([&notifier, device_descriptor] {
                          return isolate_thread(device_descriptor, notifier->descriptor_);
                        }));
  if (const int error = result.get(); error != 0) {
    return make_error(error,
                      std::string("cannot clone the descriptor of /dev/fuse: ") + std::strerror(error));
  }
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
