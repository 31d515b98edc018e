#include "fuse/supervisor/supervisor_process.h"

#include <absl/strings/numbers.h>
#include <fmt/core.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <thread>

#include "base/timeouts.h"
#include "cluster/cluster_admin.h"
#include "fuse/channel/child_process.h"
#include "fuse/channel/device.h"
#include "fuse/supervisor/cache_invalidator.h"
#include "runtime/linux/clocks.h"
#include "runtime/linux/memory_lock.h"

namespace gyrefs::fuse {
namespace {

// How long the threads of a killed daemon may take to end.
constexpr Duration kDaemonExitTimeout = 1s;
// Bounds the time between two steps of an invalidation.
constexpr int kMaxRequestCountPerStep = 256;

// Calls `visit` with the integer fields of `arguments`, in the order of the command line.
auto visit_fields(auto& arguments, auto visit) {
  return visit(arguments.device, arguments.shared_state, arguments.timer, arguments.socket,
               arguments.daemon_process_id, arguments.max_request_size, arguments.lease_nanoseconds);
}

bool is_readable(int descriptor) {
  pollfd entry{.fd = descriptor, .events = POLLIN};
  return poll(&entry, 1, 0) > 0;
}

class SupervisorProcess {
 public:
  SupervisorProcess(const SupervisorArguments& arguments, const std::shared_ptr<SharedState>& state,
                    ClusterTaskRunner run_cluster_task)
      : arguments_(arguments),
        run_cluster_task_(std::move(run_cluster_task)),
        timing_(Duration(arguments.lease_nanoseconds)),
        state_(state),
        memory_(std::make_unique_for_overwrite<char[]>(arguments.max_request_size)),
        buffer_(memory_.get(), arguments.max_request_size),
        invalidator_(arguments.device, state) {}

  void run() {
    for (Duration remaining_time{}; wait_for_lease_end(remaining_time);) {
      remaining_time = state_->get_lease_end() - get_boot_time();
      if (remaining_time <= 0ns) invalidate_until_renewal();
    }
    requests_ = state_->list_requests();
    if (requests_.upper_bound(get_boot_time()) != requests_.end()) {
      is_replay_pending_ = true;
      recovery_thread_ = std::jthread([this](const std::stop_token& stop_token) {
        const auto wait_for_recovery = [this](Environment environment) {
          return cluster::wait_for_recovery(environment, state_->list_incarnations());
        };
        is_replay_pending_ = !run_cluster_task_(arguments_.config_path, wait_for_recovery, stop_token);
      });
    }
    invalidate_after_exit();
    if (release_thread_.joinable()) release_thread_.join();
  }

 private:
  // Returns false if the daemon has exited. The timer expires early, so `remaining_time` limits the next
  // wait.
  bool wait_for_lease_end(Duration remaining_time) const {
    const int timeout =
        remaining_time > 0ns ? static_cast<int>(subtract_max_slew(remaining_time) / 1ms) + 1 : -1;
    std::array<pollfd, 2> entries{
        {{.fd = arguments_.socket, .events = POLLIN}, {.fd = arguments_.timer, .events = POLLIN}}};
    TEMP_FAILURE_RETRY(poll(entries.data(), entries.size(), timeout));
    uint64_t expiration_count = 0;
    std::ignore = read(arguments_.timer, &expiration_count, sizeof(expiration_count));
    return entries[0].revents == 0;
  }

  bool has_lease() const { return get_boot_time() < state_->get_lease_end(); }

  void invalidate_until_renewal() {
    invalidator_.start();
    while (!has_lease() && !is_readable(arguments_.socket)) {
      const CacheInvalidator::Progress progress = invalidator_.advance(get_boot_time());
      if (progress == CacheInvalidator::Progress::kFinished) break;
      if (progress == CacheInvalidator::Progress::kBlocked) forward_requests();
      std::this_thread::sleep_for(CacheInvalidator::kPollInterval);
    }
    invalidator_.cancel();
  }

  // A READ in the kernel's queue can be neither seen nor failed, and the queue is read in order.
  void forward_requests() {
    for (int count = 0; count < kMaxRequestCountPerStep; ++count) {
      if (!state_->forward_request(arguments_.device, buffer_).ok()) break;
      send(arguments_.socket, "", 1, MSG_DONTWAIT | MSG_NOSIGNAL);
    }
  }

  // A thread of the daemon that waits for a page keeps the connection open with its clone of the device.
  void invalidate_after_exit() {
    const TimePoint exit_time = get_boot_time();
    state_->set_lease_end(TimePoint());
    invalidator_.start();
    while (true) {
      fail_requests();
      const TimePoint now = get_boot_time();
      invalidator_.advance(now);
      const bool has_daemon_ended = getppid() != arguments_.daemon_process_id;
      if (invalidator_.is_idle() && (has_daemon_ended || now > exit_time + kDaemonExitTimeout)) {
        // After the end of the connection, the kernel refuses invalidations and keeps its pages.
        if (has_daemon_ended && is_connected()) start_lease_release();
        if (!must_wait_for_changes(now - exit_time)) break;
      }
      std::this_thread::sleep_for(CacheInvalidator::kPollInterval);
    }
    // A daemon that has handed its changes over keeps the connection open, and may wait for their kernel
    // locks.
    fail_listed_requests(TimePoint::max());
    close(arguments_.device);
  }

  // The device reports POLLERR once the connection has ended, and no call is left then.
  bool is_connected() const {
    pollfd connection{.fd = arguments_.device};
    return TEMP_FAILURE_RETRY(poll(&connection, 1, 0)) == 0;
  }

  // The fence stops the messages of the daemon that are still in flight, as after any expulsion.
  void start_lease_release() {
    if (release_thread_.joinable()) return;
    const auto release_lease = [holder = state_->get_lease_holder()](Environment environment) {
      return cluster::release_lease(environment, holder);
    };
    try {
      release_thread_ =
          std::jthread(run_cluster_task_, arguments_.config_path, release_lease, std::stop_token());
    } catch (const std::system_error&) {
      // The machine is out of threads. The lease ends by itself, and the changes must not fail early.
      return;
    }
  }

  // A change must not take effect after its call has failed (I14). A metanode applies it until its request
  // lease ends, and a logged write whose report was lost becomes visible only with the replay.
  bool must_wait_for_changes(Duration time_since_exit) const {
    return !requests_.empty() && (is_replay_pending_ || time_since_exit < timing_.request) && is_connected();
  }

  void fail_listed_requests(TimePoint max_failure_time) {
    for (; !requests_.empty() && requests_.begin()->first <= max_failure_time;
         requests_.erase(requests_.begin()))
      write_reply(arguments_.device, requests_.begin()->second, make_error(ECONNABORTED)).IgnoreError();
  }

  // The other requests that the daemon has read fail when this process closes the device.
  void fail_requests() {
    const Reply error = make_error(ENOTCONN);
    for (const PageRead& page_read : state_->list_page_reads())
      write_reply(arguments_.device, page_read.unique, error).IgnoreError();
    fail_listed_requests(get_boot_time());
    for (int count = 0; count < kMaxRequestCountPerStep; ++count) {
      if (read(arguments_.device, buffer_.data(), buffer_.size()) < 0) break;
      fuse_in_header header{};
      std::memcpy(&header, buffer_.data(), sizeof(header));
      write_reply(arguments_.device, header.unique, error).IgnoreError();
    }
  }

  const SupervisorArguments arguments_;
  const ClusterTaskRunner run_cluster_task_;
  const LeaseTiming timing_;
  const std::shared_ptr<SharedState> state_;
  const std::unique_ptr<char[]> memory_;
  const std::span<char> buffer_;
  CacheInvalidator invalidator_;
  // Those of the dead daemon that have not been failed, as returned by SharedState::list_requests.
  std::multimap<TimePoint, uint64_t> requests_;
  std::atomic<bool> is_replay_pending_ = false;
  std::jthread recovery_thread_;
  std::jthread release_thread_;
};

}  // namespace

std::vector<std::string> SupervisorArguments::format_command_line() const {
  return visit_fields(*this, [this](auto... fields) {
    return std::vector<std::string>{kSupervisorProgramName, std::to_string(fields)..., config_path};
  });
}

int run_supervisor(int argument_count, char** arguments, const ClusterTaskRunner& run_cluster_task) {
  SupervisorArguments parsed;
  const bool is_parsed = visit_fields(parsed, [&](auto&... fields) {
    return argument_count == 2 + sizeof...(fields) && (absl::SimpleAtoi(*++arguments, &fields) && ...);
  });
  const Result<std::shared_ptr<SharedState>> state =
      is_parsed ? SharedState::attach(parsed.shared_state)
                : make_error(EINVAL, "only `gyrefs mount` starts this program");
  if (!state.ok()) {
    fmt::print(stderr, "{}: {}\n", kSupervisorProgramName, std::string(state.status().message()));
    return EXIT_FAILURE;
  }
  parsed.config_path = *++arguments;
  prctl(PR_SET_NAME, kSupervisorProgramName);
  std::ignore = chdir("/");
  close_other_descriptors(parsed.list_descriptors());
  lock_program_pages();
  SupervisorProcess(parsed, *state, run_cluster_task).run();
  return EXIT_SUCCESS;
}

}  // namespace gyrefs::fuse
