#include "fuse/mount.h"

#include "fuse/cache/kernel_notifier.h"
#include "fuse/channel/request_reader.h"
#include "fuse/lock_filter/local_lock_filter.h"
#include "fuse/session.h"
#include "fuse/supervisor/supervisor.h"
#include "runtime/combinators.h"

namespace gyrefs::fuse {
namespace {

// What serves the connection. The kernel aborts the connection when this is destroyed.
struct Server {
  Server(const Environment& environment, fs::Node& node, const std::shared_ptr<Device>& device,
         std::unique_ptr<KernelNotifier> kernel_notifier, RequestLimit limit, const MountPoint& mount_point,
         const std::string& config_path)
      : notifier(std::move(kernel_notifier)),
        pages(environment, std::bind_front(&KernelNotifier::send_notification, notifier.get()),
              [this](InodeId inode) { return session.get_splice_barrier().wait_for_readers(inode); }),
        agent_launcher(environment.runtime, mount_point.get_path(), mount_point.get_device()),
        session(
            environment, node, device, pages, limit, agent_launcher,
            [this] {
              return reader.start_draining(std::bind_front(&Session::may_have_withheld_releases, &session));
            }),
        reader(environment, device, std::bind_front(&Session::dispatch_request, &session)),
        supervisor(environment, node, config_path, device,
                   std::bind_front(&RequestReader::read_forwarded_requests, &reader),
                   std::bind_front(&Session::remove_size_markers, &session)) {}

  std::unique_ptr<KernelNotifier> notifier;
  PageCacheTracker pages;
  AgentLauncher agent_launcher;
  Session session;
  RequestReader reader;
  Supervisor supervisor;
};

// Returns null if the kernel refuses the filter.
std::unique_ptr<LocalLockFilter> refuse_local_locks(spdlog::logger& logger) {
  auto filter = LocalLockFilter::create();
  if (filter.ok()) return *std::move(filter);
  logger.warn("file leases and locks on directories may be local to this node: {}",
              std::string(filter.status().message()));
  return nullptr;
}

class KernelMount : public Mount {
 public:
  KernelMount(Runtime& runtime, fs::Node& node, std::unique_ptr<MountPoint> mount_point,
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
  fs::Node& node_;
  std::unique_ptr<LocalLockFilter> lock_filter_;
  std::unique_ptr<MountPoint> mount_point_;
  std::unique_ptr<Server> server_;
};

}  // namespace

Result<std::unique_ptr<Mount>> Mount::create(const Environment& environment, fs::Node& node,
                                             Connection connection, const std::string& config_path) {
  auto lock_filter = refuse_local_locks(environment.logger);
  auto& [kernel_mount, device, limit] = connection;
  const int descriptor = device->get_descriptor();
  ASSIGN_OR_RETURN(auto notifier, KernelNotifier::create(environment.runtime, descriptor));
  auto server = std::make_unique<Server>(environment, node, device, std::move(notifier), limit, *kernel_mount,
                                         config_path);
  RETURN_IF_ERROR(server->agent_launcher.start_process());
  RETURN_IF_ERROR(server->supervisor.start());
  return std::make_unique<KernelMount>(environment.runtime, node, std::move(kernel_mount), std::move(server),
                                       std::move(lock_filter));
}

}  // namespace gyrefs::fuse
