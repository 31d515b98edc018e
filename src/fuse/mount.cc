#include "fuse/mount.h"

#include <fcntl.h>

#include "fuse/kernel_limits.h"
#include "fuse/kernel_notifier.h"
#include "fuse/local_lock_filter.h"
#include "fuse/mount_point.h"
#include "fuse/request_reader.h"
#include "fuse/session.h"
#include "fuse/short_read_tracker.h"
#include "fuse/supervisor/supervisor.h"
#include "runtime/combinators.h"

namespace gyrefs {
namespace fuse {
namespace {

// Without the lock flags, locks would silently be local to one node.
constexpr uint32_t kRequiredFlags = FUSE_MAX_PAGES | FUSE_BIG_WRITES | FUSE_PARALLEL_DIROPS |
                                    FUSE_HANDLE_KILLPRIV_V2 | FUSE_POSIX_LOCKS | FUSE_FLOCK_LOCKS;
// Bounds the RELEASE requests in progress, which are the only background requests.
constexpr uint16_t kMaxBackgroundCount = 1024;

// Answers INIT, the first request of a connection. Blocks.
Status negotiate_protocol(const Device& device, RequestLimit limit) {
  ASSIGN_OR_RETURN(const Request request, device.read_request());
  const auto input = request.get_argument<fuse_init_in>();
  if (request.header.opcode != FUSE_INIT || input.major != FUSE_KERNEL_VERSION ||
      (input.flags & kRequiredFlags) != kRequiredFlags) {
    return make_error(EPROTO, fmt::format("the kernel's FUSE protocol {}.{} lacks the INIT flags {:#x}",
                                          input.major, input.minor, kRequiredFlags & ~input.flags));
  }
  return device.send_reply(request.header.unique,
                           make_reply(fuse_init_out{.major = FUSE_KERNEL_VERSION,
                                                    .minor = FUSE_KERNEL_MINOR_VERSION,
                                                    .max_readahead = input.max_readahead,
                                                    .flags = kRequiredFlags,
                                                    .max_background = kMaxBackgroundCount,
                                                    .congestion_threshold = kMaxBackgroundCount,
                                                    .max_write = limit.get_size(),
                                                    .time_gran = 1,
                                                    .max_pages = limit.page_count}));
}

// What serves the connection. The kernel aborts the connection when this is destroyed.
struct Server {
  Server(const Environment& environment, Node& node, const std::shared_ptr<Device>& device,
         std::unique_ptr<KernelNotifier> kernel_notifier, RequestLimit limit, const MountIdentity& mount)
      : notifier(std::move(kernel_notifier)),
        pages(environment, std::bind_front(&KernelNotifier::send_notification, notifier.get())),
        session(environment, node, device, pages, limit, mount),
        reader(environment, device, std::bind_front(&Session::dispatch_request, &session)),
        supervisor(environment, device, std::bind_front(&RequestReader::read_forwarded_requests, &reader),
                   std::bind_front(&Session::remove_size_markers, &session)) {}

  std::unique_ptr<KernelNotifier> notifier;
  PageCacheTracker pages;
  Session session;
  RequestReader reader;
  Supervisor supervisor;
};

class KernelMount : public Mount {
 public:
  KernelMount(Runtime& runtime, Node& node, std::unique_ptr<MountPoint> mount_point,
              std::unique_ptr<Server> server, std::unique_ptr<LocalLockFilter> lock_filter)
      : runtime_(runtime),
        node_(node),
        lock_filter_(std::move(lock_filter)),
        mount_point_(std::move(mount_point)),
        server_(std::move(server)) {
    node_.set_kernel_cache_listener(&server_->session.get_cache_listener());
    node_.set_lease_listener(&server_->supervisor);
  }
  ~KernelMount() override {
    node_.set_kernel_cache_listener(nullptr);
    node_.set_lease_listener(nullptr);
  }

  Task<> wait_until_unmounted() override {
    if (server_ != nullptr) co_await server_->reader.wait_until_disconnected();
  }

  Task<> unmount() override {
    if (server_ == nullptr) co_return;
    // fusermount3 may access the mount, so the event loop must go on serving it.
    co_await run_on_worker(runtime_, [mount_point = std::move(mount_point_)]() mutable {
      mount_point.reset();
      return true;
    });
    node_.set_lease_listener(nullptr);
    co_await server_->session.shut_down(server_->supervisor);
    node_.set_kernel_cache_listener(nullptr);
    co_await server_->pages.wait_until_idle();
    co_await server_->supervisor.stop();
    server_.reset();
  }

 private:
  Runtime& runtime_;
  Node& node_;
  // Null if the kernel has refused it.
  std::unique_ptr<LocalLockFilter> lock_filter_;
  std::unique_ptr<MountPoint> mount_point_;
  std::unique_ptr<Server> server_;
};

}  // namespace
}  // namespace fuse

Result<std::unique_ptr<Mount>> Mount::create(const Environment& environment, Node& node,
                                             const std::string& mount_point) {
  const Config& config = environment.config;
  const fuse::RequestLimit limit = fuse::choose_request_limit(config.fuse_request_size, environment.logger);
  const std::string source = config.cluster_name.empty() ? "gyrefs" : config.cluster_name;
  auto lock_filter = fuse::LocalLockFilter::create();
  if (!lock_filter.ok()) {
    environment.logger.warn("file leases and locks on directories may be local to this node: {}",
                            std::string(lock_filter.status().message()));
  }
  ASSIGN_OR_RETURN(auto kernel_mount, fuse::MountPoint::create(mount_point, source, environment.logger));

  ASSIGN_OR_RETURN(auto shared_state, fuse::SharedState::create());
  // Another child than the supervisor would make applications hang after the daemon's death.
  const int descriptor = fcntl(kernel_mount->get_descriptor(), F_DUPFD_CLOEXEC, 0);
  if (descriptor < 0) return make_error(errno);
  const auto device = std::make_shared<fuse::Device>(descriptor, limit.get_size(), std::move(shared_state));
  RETURN_IF_ERROR(fuse::negotiate_protocol(*device, limit));
  ASSIGN_OR_RETURN(auto notifier, fuse::KernelNotifier::create(environment.runtime, descriptor));
  const fuse::MountIdentity identity{kernel_mount->get_path(), kernel_mount->get_device()};
  auto server =
      std::make_unique<fuse::Server>(environment, node, device, std::move(notifier), limit, identity);
  RETURN_IF_ERROR(server->supervisor.start());
  return std::make_unique<fuse::KernelMount>(environment.runtime, node, std::move(kernel_mount),
                                             std::move(server), std::move(lock_filter).value_or(nullptr));
}

}  // namespace gyrefs
