#include "fuse/user_thread_pool.h"

#include <absl/cleanup/cleanup.h>
#include <sys/eventfd.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <condition_variable>
#include <csignal>
#include <deque>
#include <map>
#include <mutex>
#include <thread>

#include "base/check.h"
#include "runtime/linux/linux_runtime.h"

namespace gyrefs::fuse {
namespace {

constexpr Duration kIdleThreadTimeout = 10s;

// Leaves the calling thread with the standard streams and `descriptor` as its only descriptors.
void isolate_user_thread(int descriptor) {
  // A signal handler would write to a descriptor that this thread does not have.
  sigset_t signals;
  sigfillset(&signals);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  GYREFS_CHECK(close_range(descriptor + 1, ~0U, CLOSE_RANGE_UNSHARE) == 0);
  close_range(STDERR_FILENO + 1, descriptor - 1, 0);
}

}  // namespace

struct UserThreadPool::Job {
  Function function;
  std::atomic<bool> is_cancelled = false;
  // Event loop only.
  Event* finished = nullptr;
};

struct UserThreadPool::SharedState {
  struct User {
    std::deque<std::shared_ptr<Job>> jobs;
    std::condition_variable job_added;
    size_t thread_count = 0;
    size_t idle_thread_count = 0;
  };

  void serve_user(uint32_t user_id, std::unique_lock<std::mutex>& lock);

  // An eventfd. Each thread has a copy of it.
  const int completion_descriptor = eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK);
  std::mutex mutex;
  std::map<uint32_t, User> users;
  std::vector<std::shared_ptr<Job>> finished_jobs;
  bool is_stopped = false;
};

void UserThreadPool::SharedState::serve_user(uint32_t user_id, std::unique_lock<std::mutex>& lock) {
  User& user = users.at(user_id);
  while (user.job_added.wait_for(lock, kIdleThreadTimeout, [&] {
    return is_stopped || !user.jobs.empty();
  }) && !is_stopped) {
    std::shared_ptr<Job> job = std::move(user.jobs.front());
    user.jobs.pop_front();
    --user.idle_thread_count;
    lock.unlock();
    std::exchange(job->function, nullptr)(job->is_cancelled);
    lock.lock();
    ++user.idle_thread_count;
    finished_jobs.push_back(std::move(job));
    if (finished_jobs.size() > 1) continue;
    lock.unlock();
    const uint64_t increment = 1;
    // Not write(), for the reason given in caller_thread.cc.
    syscall(SYS_write, completion_descriptor, &increment, sizeof(increment));
    lock.lock();
  }
  --user.idle_thread_count;
  if (--user.thread_count == 0 && user.jobs.empty()) users.erase(user_id);
}

UserThreadPool::UserThreadPool(const Environment& environment)
    : state_(std::make_shared<SharedState>()),
      completion_descriptor_(dynamic_cast<LinuxRuntime&>(environment.runtime).get_event_loop().get_context(),
                             state_->completion_descriptor),
      tasks_(environment.tasks) {
  tasks_.spawn(receive_completions());
}

UserThreadPool::~UserThreadPool() {
  const std::lock_guard lock(state_->mutex);
  state_->is_stopped = true;
  for (auto& [user_id, user] : state_->users) user.job_added.notify_all();
}

Task<bool> UserThreadPool::run_function(uint32_t user_id, Function function, TimePoint deadline) {
  Event finished;
  const auto job = std::make_shared<Job>(std::move(function), false, &finished);
  const absl::Cleanup cancel_job = [&job, &finished, user_id, state = state_] {
    if (finished.is_set()) return;
    job->is_cancelled = true;
    const std::lock_guard lock(state->mutex);
    if (const auto user = state->users.find(user_id); user != state->users.end()) {
      std::erase(user->second.jobs, job);
    }
  };
  {
    const std::lock_guard lock(state_->mutex);
    SharedState::User& user = state_->users[user_id];
    user.jobs.push_back(job);
    user.job_added.notify_one();
    if (user.jobs.size() > user.idle_thread_count && user.thread_count < kMaxThreadCountPerUser) {
      try {
        std::thread([state = state_, user_id] {
          isolate_user_thread(state->completion_descriptor);
          std::unique_lock thread_lock(state->mutex);
          state->serve_user(user_id, thread_lock);
        }).detach();
        ++user.thread_count;
        ++user.idle_thread_count;
      } catch (const std::system_error&) {
        // A user can exhaust the machine's thread ids.
        if (user.thread_count == 0) deadline = TimePoint::min();
      }
    }
  }
  co_return co_await finished.wait_until(deadline);
}

Task<> UserThreadPool::receive_completions() {
  while (true) {
    co_await wait_until_ready(completion_descriptor_, Descriptor::wait_read);
    eventfd_t count = 0;
    eventfd_read(state_->completion_descriptor, &count);
    const std::lock_guard lock(state_->mutex);
    for (const std::shared_ptr<Job>& job : state_->finished_jobs) {
      if (!job->is_cancelled) job->finished->set();
    }
    state_->finished_jobs.clear();
  }
}

}  // namespace gyrefs::fuse
