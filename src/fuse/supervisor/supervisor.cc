#include "fuse/supervisor/supervisor.h"

#include <absl/cleanup/cleanup.h>
#include <mntent.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/timerfd.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>

#include "base/check.h"
#include "base/timeouts.h"
#include "fuse/channel/child_process.h"
#include "fuse/supervisor/supervisor_process.h"
#include "runtime/combinators.h"
#include "runtime/linux/clocks.h"

namespace gyrefs::fuse {
namespace {

constexpr Duration kMinRestartInterval = 1s;
// A process in a frozen cgroup of version 1 does not end after SIGKILL.
constexpr Duration kReapTimeout = 5s;

Result<pid_t> spawn_supervisor(const SupervisorArguments& arguments) {
  std::map<int, int> descriptors;
  for (const int descriptor : arguments.list_descriptors()) descriptors[descriptor] = descriptor;
  return spawn_child_process(arguments.format_command_line(), descriptors);
}

// Moves a process to the root of each cgroup hierarchy that has a freezer. A root cannot be frozen.
Status leave_freezable_cgroups(pid_t process_id) {
  Status status;
  const std::unique_ptr<std::FILE, int (*)(std::FILE*)> table(setmntent("/proc/self/mounts", "re"),
                                                              endmntent);
  while (const mntent* entry = table ? getmntent(table.get()) : nullptr) {
    const std::string_view type = entry->mnt_type;
    if (type != "cgroup2" && (type != "cgroup" || hasmntopt(entry, "freezer") == nullptr)) continue;
    const std::string path = std::string(entry->mnt_dir) + "/cgroup.procs";
    if (!(std::ofstream(path) << process_id << std::flush))
      status.Update(make_system_error(errno, "cannot write " + path));
  }
  return status;
}

}  // namespace

Supervisor::Supervisor(const Environment& environment, const fs::Node& node, std::string config_path,
                       std::shared_ptr<Device> device, InvalidationBudget& budget,
                       std::function<void()> read_backlog, std::function<void()> on_renewal)
    : environment_(environment),
      node_(node),
      config_path_(std::move(config_path)),
      device_(std::move(device)),
      state_(device_->get_shared_state()),
      budget_(budget),
      read_backlog_(std::move(read_backlog)),
      on_renewal_(std::move(on_renewal)),
      invalidator_(device_->get_descriptor(), state_),
      timer_(get_io_context(environment.runtime)),
      socket_(get_io_context(environment.runtime)),
      tasks_(environment.tasks) {}

Task<Status> Supervisor::start() {
  const int timer = timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC | TFD_NONBLOCK);
  if (timer < 0) co_return make_system_error(errno, "cannot create the supervisor's timer");
  timer_.assign(timer);
  CO_RETURN_IF_ERROR(co_await spawn_process());
  tasks_.spawn(monitor_process());
  tasks_.spawn(monitor_lease());
  co_return Status();
}

void Supervisor::hand_over_changes() {
  const size_t change_count = state_->list_requests().size();
  if (change_count == 0) return;
  environment_.logger.warn(
      "{} changes are still in progress; the supervisor fails them after the recovery of this node",
      change_count);
  tasks_.cancel();
  socket_.close();
  process_id_ = 0;
}

Task<> Supervisor::stop() {
  GYREFS_CHECK(are_caches_empty_);
  tasks_.cancel();
  co_await reap_process();
  while (!invalidator_.is_idle()) co_await environment_.runtime.sleep_for(CacheInvalidator::kPollInterval);
}

void Supervisor::set_lease_end(TimePoint end) {
  if (ignores_renewals_ && end >= state_->get_lease_end()) return;
  state_->record_lease_holder({node_.get_incarnation(), node_.get_join_id()});
  if (end > environment_.runtime.get_time()) {
    are_caches_empty_ = false;
    ++renewal_count_;
    on_renewal_();
  }
  state_->set_lease_end(end);
  const Duration timer_start = get_slewed_boot_time().time_since_epoch();
  // A time of zero would disarm the timer.
  const Duration time = std::max(timer_start + subtract_max_slew(end - get_boot_time()), 1ns);
  const itimerspec setting{.it_value = {.tv_sec = time / 1s, .tv_nsec = (time % 1s).count()}};
  GYREFS_CHECK(timerfd_settime(timer_.native_handle(), TFD_TIMER_ABSTIME, &setting, nullptr) == 0);
  changed_.notify_all();
}

Task<> Supervisor::end_lease() {
  set_lease_end(TimePoint());
  while (!are_caches_empty_) co_await changed_.wait();
}

Task<Status> Supervisor::spawn_process() {
  std::array<int, 2> sockets{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0, sockets.data()) != 0)
    co_return make_system_error(errno, "cannot create the supervisor's socket");
  socket_ = Descriptor(get_io_context(environment_.runtime), sockets[0]);
  const absl::Cleanup close_child_socket = [&] { close(sockets[1]); };
  CO_ASSIGN_OR_RETURN(process_id_,
                      spawn_supervisor({.device = device_->get_descriptor(),
                                        .shared_state = state_->get_descriptor(),
                                        .timer = timer_.native_handle(),
                                        .socket = sockets[1],
                                        .daemon_process_id = getpid(),
                                        .max_request_size = device_->get_max_request_size(),
                                        .lease_nanoseconds = environment_.config.lease_duration.count(),
                                        .config_path = config_path_}));
  // The process has a deadline, and is otherwise idle. This fails without CAP_SYS_NICE.
  setpriority(PRIO_PROCESS, process_id_, PRIO_MIN);
  // A write to cgroup.procs waits for a lock of the whole machine, for seconds if many mounts start at once.
  const Status status = co_await run_on_worker(
      environment_.runtime, [process_id = process_id_] { return leave_freezable_cgroups(process_id); });
  if (!status.ok()) {
    environment_.logger.info("the supervisor stays in this process's cgroup: {}",
                             std::string(status.message()));
  }
  co_return Status();
}

Task<> Supervisor::monitor_process() {
  Runtime& runtime = environment_.runtime;
  while (true) {
    const TimePoint start_time = runtime.get_time();
    std::array<char, 256> bytes{};
    while (process_id_ != 0) {
      const ssize_t size = read(socket_.native_handle(), bytes.data(), bytes.size());
      const bool is_empty = size < 0 && errno == EAGAIN;
      read_backlog_();
      if (is_empty) {
        co_await wait_until_ready(socket_, Descriptor::wait_read);
      } else if (size <= 0) {
        environment_.logger.error("the supervisor with pid {} has exited; starting another", process_id_);
        co_await reap_process();
      }
    }
    co_await runtime.sleep_until(start_time + kMinRestartInterval);
    if (const Status status = co_await spawn_process(); status.ok()) {
      environment_.count_event("supervisor_restart_count");
      // The predecessor may have consumed the timer's expiration.
      set_lease_end(state_->get_lease_end());
    } else {
      environment_.logger.error("{}", std::string(status.message()));
    }
  }
}

// A thread of the process may wait for the page of a READ that the process itself has read.
Task<> Supervisor::reap_process() {
  if (process_id_ == 0) co_return;
  kill(process_id_, SIGKILL);
  const TimePoint deadline = environment_.runtime.get_time() + kReapTimeout;
  for (bool has_ended = false; !has_ended && environment_.runtime.get_time() < deadline;) {
    co_await environment_.runtime.sleep_for(CacheInvalidator::kPollInterval);
    has_ended = waitpid(process_id_, nullptr, WNOHANG) != 0;
    read_backlog_();
    if (const uint64_t unique = state_->take_lost_request(); unique != 0)
      device_->send_reply(unique, make_error(EIO)).IgnoreError();
  }
  process_id_ = 0;
}

Task<> Supervisor::monitor_lease() {
  Runtime& runtime = environment_.runtime;
  const auto has_lease = [&] { return runtime.get_time() < state_->get_lease_end(); };
  while (true) {
    while (are_caches_empty_) co_await changed_.wait();
    while (has_lease()) co_await changed_.wait_until(state_->get_lease_end());
    const uint64_t renewal_count = renewal_count_;
    const TimePoint start_time = std::max(runtime.get_time(), state_->get_earliest_marker_time());
    const Duration time_limit = LeaseTiming(environment_.config).cache_margin + budget_.get_granted_time();
    invalidator_.start();
    while (renewal_count == renewal_count_ && !are_caches_empty_) {
      are_caches_empty_ = invalidator_.advance(runtime.get_time()) == CacheInvalidator::Progress::kFinished;
      if (!are_caches_empty_) co_await runtime.sleep_for(CacheInvalidator::kPollInterval);
    }
    invalidator_.cancel();
    const Duration duration = runtime.get_time() - start_time;
    if (duration > time_limit) {
      environment_.count_event("late_invalidation_count");
      environment_.logger.warn("emptying the kernel's caches has taken {} ms, and the limit is {} ms",
                               duration / 1ms, time_limit / 1ms);
    }
    if (are_caches_empty_) {
      environment_.count_event("lease_end_invalidation_count");
      environment_.metrics.get_histogram("lease_end_invalidation_latency").record(std::max(duration, 0ns));
      budget_.forget_all_pages();
    }
    changed_.notify_all();
  }
}

}  // namespace gyrefs::fuse
