#include "fuse/lock_holders/lost_lock_monitor.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>
#include <unistd.h>

#include <csignal>
#include <set>

#include "base/guard.h"

namespace gyrefs::fuse {
namespace {

constexpr Duration kHolderSearchInterval = 1s;
// A request waits at most this long for a search, which any process of the machine can block.
constexpr Duration kHolderSearchWaitTimeout = 5s;
// The time between SIGTERM and SIGKILL.
constexpr Duration kHolderKillDelay = 5s;
constexpr size_t kMaxReportedFileCount = 8;
constexpr size_t kMaxReportedPathLength = 256;

std::string describe_process(const FoundProcess& process) {
  return fmt::format("process {} ({})", process.identity.id, absl::Utf8SafeCEscape(process.name));
}

}  // namespace

LostLockMonitor::LostLockMonitor(const Environment& environment, fs::Node& node, CallTracker& calls,
                                 std::function<void(uint64_t)> handle_release)
    : environment_(environment),
      node_(node),
      calls_(calls),
      handle_release_(std::move(handle_release)),
      tasks_(environment.tasks) {}

void LostLockMonitor::add_lock(uint64_t key, const LockHolder& holder, std::optional<uint64_t> file_number) {
  const Duration timeout = environment_.config.lost_lock_timeout;
  const TimePoint termination_time =
      timeout == 0s ? TimePoint::max() : environment_.runtime.get_time() + timeout;
  locks_[key] = {{.holder = holder, .file_number = file_number}, termination_time, std::nullopt};
  if (tasks_.is_empty()) tasks_.spawn(monitor_holders());
}

void LostLockMonitor::remove_lock(uint64_t key) {
  if (locks_.erase(key) > 0 && !is_mount_stopped()) search_requested_.notify_all();
}

Task<> LostLockMonitor::wait_for_search(TimePoint deadline) {
  if (std::ranges::any_of(locks_, [](const auto& entry) { return !entry.second.is_adopted(); })) co_return;
  deadline = std::min(deadline, environment_.runtime.get_time() + kHolderSearchWaitTimeout);
  const uint64_t search_count = requested_search_count_ = started_search_count_ + 1;
  search_requested_.notify_all();
  while (is_mount_stopped() && finished_search_count_ < search_count) {
    if (!co_await search_finished_.wait_until(deadline)) break;
  }
}

Task<> LostLockMonitor::monitor_holders() {
  std::string problem;
  while (is_mount_stopped()) {
    co_await search_holders();
    if (is_mount_stopped() && std::exchange(problem, describe_stop()) != problem) {
      environment_.logger.warn("{}", problem);
      node_.set_problem(problem);
    }
    co_await send_due_signals();
    if (is_mount_stopped() && requested_search_count_ <= started_search_count_)
      co_await search_requested_.wait_until(environment_.runtime.get_time() + kHolderSearchInterval);
  }
  if (!problem.empty())
    environment_.logger.info("all lost locks are released, so the mount serves calls again");
  node_.set_problem("");
  search_finished_.notify_all();
}

Task<> LostLockMonitor::search_holders() {
  ++started_search_count_;
  const std::map<uint64_t, SearchedLock> locks(locks_.begin(), locks_.end());
  std::vector<FoundProcess> processes;
  processes.reserve(signalled_processes_.size());
  for (const auto& [identity, signalled] : signalled_processes_) processes.push_back(signalled.process);
  const auto search = [locks, processes](const CallerThread& observer) {
    return find_holders(observer, locks, processes);
  };
  const Result<HolderSearchResult> result =
      co_await calls_.inspect_thread(geteuid(), getpid(), TimePoint::max(), search);
  if (result.ok()) {
    apply_search_result(locks, *result);
  } else {
    environment_.logger.warn("the search for the holders of lost locks failed: {}",
                             result.status().ToString());
  }
  ++finished_search_count_;
  search_finished_.notify_all();
}

void LostLockMonitor::apply_search_result(const std::map<uint64_t, SearchedLock>& searched_locks,
                                          const HolderSearchResult& result) {
  const TimePoint now = environment_.runtime.get_time();
  const auto previous_processes = std::exchange(signalled_processes_, {});
  const auto add_target = [&](const FoundProcess& process) {
    const auto previous = previous_processes.find(process.identity);
    signalled_processes_.emplace(process.identity,
                                 previous != previous_processes.end()
                                     ? previous->second
                                     : SignalledProcess{process, 0, now + kHolderKillDelay});
  };
  if (GYREFS_GUARD(signalled_process_stop)) std::ranges::for_each(result.survivors, add_target);
  for (const auto& [key, searched] : searched_locks) {
    // After a release during the search, the mount may have served a process that has opened the file since.
    const auto entry = locks_.find(key);
    if (entry == locks_.end() || entry->second.holder.grant_time != searched.holder.grant_time) continue;
    LostLock& lock = entry->second;
    if (const auto bystanders = result.bystanders.find(key); bystanders != result.bystanders.end())
      lock.bystanders = bystanders->second;
    if (const auto found = result.locks.find(key); found != result.locks.end()) {
      lock.first_holder = found->second.first_holder;
      const bool is_certain = found->second.is_certain;
      lock.has_certain_holder = is_certain || (lock.has_certain_holder && !previous_processes.empty());
      if (GYREFS_GUARD(lost_lock_termination) && now >= lock.termination_time &&
          (is_certain || !lock.has_certain_holder))
        std::ranges::for_each(found->second.targets, add_target);
    } else if (lock.is_adopted()) {
      handle_release_(key);
    }
  }
}

Task<> LostLockMonitor::send_due_signals() {
  const TimePoint now = environment_.runtime.get_time();
  // A process that keeps forking must not postpone the SIGKILL of its children.
  const bool is_kill_due =
      GYREFS_GUARD(lost_lock_kill) && std::ranges::any_of(signalled_processes_, [now](const auto& entry) {
        return now >= entry.second.kill_time;
      });
  const int signal_number = is_kill_due ? SIGKILL : SIGTERM;
  std::vector<FoundProcess> processes;
  for (auto& [identity, signalled] : signalled_processes_) {
    if (signalled.last_signal_number == signal_number || signalled.last_signal_number == SIGKILL) continue;
    signalled.last_signal_number = signal_number;
    processes.push_back(signalled.process);
  }
  if (processes.empty()) co_return;
  const auto send_signals = [processes, signal_number](const CallerThread& observer) {
    std::vector<Status> statuses;
    statuses.reserve(processes.size());
    for (const FoundProcess& process : processes)
      statuses.push_back(send_signal(observer, process.identity, signal_number));
    return Result<std::vector<Status>>(std::move(statuses));
  };
  const Result<std::vector<Status>> statuses =
      co_await calls_.inspect_thread(geteuid(), getpid(), TimePoint::max(), send_signals);
  const char* const signal_name = is_kill_due ? "SIGKILL" : "SIGTERM";
  for (size_t index = 0; index < processes.size(); ++index) {
    const Status& status = statuses.ok() ? statuses->at(index) : statuses.status();
    const std::string target =
        fmt::format("{}, which has kept the lost lock of {} for lost_lock_timeout",
                    describe_process(processes[index]), absl::Utf8SafeCEscape(processes[index].file_path));
    if (status.ok()) {
      environment_.count_event("lost_lock_signal_count");
      environment_.logger.warn("sent {} to {}", signal_name, target);
    } else if (!has_error(status, ESRCH)) {
      environment_.logger.error("cannot send {} to {}: {}; end that process, and give the daemon CAP_KILL",
                                signal_name, target, status.ToString());
    }
  }
}

std::string LostLockMonitor::describe_stop() const {
  std::set<std::string> files;
  const auto add_file = [&](const FoundProcess& process) {
    files.insert(fmt::format("{} in {}",
                             absl::Utf8SafeCEscape(process.file_path.substr(0, kMaxReportedPathLength)),
                             describe_process(process)));
  };
  for (const auto& [key, lock] : locks_) {
    if (lock.first_holder) {
      add_file(*lock.first_holder);
    } else {
      files.insert(fmt::format("inode {}", lock.holder.file.inode));
    }
  }
  if (files.empty()) add_file(signalled_processes_.begin()->second.process);
  const size_t listed_count = std::min(files.size(), kMaxReportedFileCount);
  std::string list =
      absl::StrJoin(files.begin(), std::next(files.begin(), static_cast<int>(listed_count)), ", ");
  if (files.size() > listed_count) list += fmt::format(", and {} more", files.size() - listed_count);
  return fmt::format("the mount fails all calls until its lost locks are released; end their holders: {}",
                     list);
}

}  // namespace gyrefs::fuse
