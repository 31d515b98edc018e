#include "fuse/channel/user_thread_pool.h"

#include <absl/cleanup/cleanup.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <array>
#include <condition_variable>
#include <deque>
#include <map>
#include <mutex>
#include <thread>

#include "runtime/linux/descriptor_table.h"
#include "runtime/linux/linux_runtime.h"
#include "runtime/linux/raw_calls.h"

namespace gyrefs::fuse {
namespace {

constexpr Duration kIdleThreadTimeout = 10s;

}  // namespace

struct UserThreadPool::Job {
  Function function;
  // Event loop only.
  Event& finished;
  std::atomic<bool> is_cancelled = false;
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
  std::map<uint32_t, std::shared_ptr<User>> users;
  std::vector<std::shared_ptr<Job>> finished_jobs;
  bool is_stopped = false;
};

void UserThreadPool::SharedState::serve_user(uint32_t user_id, std::unique_lock<std::mutex>& lock) {
  User& user = *users.at(user_id);
  while (user.job_added.wait_for(lock, kIdleThreadTimeout, [&] {
    return is_stopped || !user.jobs.empty();
  }) && !is_stopped) {
    std::shared_ptr<Job> job = std::move(user.jobs.front());
    user.jobs.pop_front();
    --user.idle_thread_count;
    lock.unlock();
    std::exchange(job->function, nullptr)(job->is_cancelled);
    // The thread counts as idle before the waiter can add its next job.
    lock.lock();
    ++user.idle_thread_count;
    finished_jobs.push_back(std::move(job));
    if (finished_jobs.size() > 1) continue;
    lock.unlock();
    uint64_t increment = 1;
    write_raw(completion_descriptor, std::array{iovec{&increment, sizeof(increment)}});
    lock.lock();
  }
  --user.idle_thread_count;
  if (--user.thread_count == 0 && user.jobs.empty()) users.erase(user_id);
}

UserThreadPool::UserThreadPool(const Environment& environment, size_t max_thread_count_per_user)
    : max_thread_count_per_user_(max_thread_count_per_user),
      state_(std::make_shared<SharedState>()),
      completion_descriptor_(dynamic_cast<LinuxRuntime&>(environment.runtime).get_event_loop().get_context(),
                             state_->completion_descriptor),
      tasks_(environment.tasks) {
  tasks_.spawn(receive_completions());
}

UserThreadPool::~UserThreadPool() {
  const std::lock_guard lock(state_->mutex);
  state_->is_stopped = true;
  for (auto& [user_id, user] : state_->users) user->job_added.notify_all();
}

Task<bool> UserThreadPool::run_function(uint32_t user_id, Function function, TimePoint deadline) {
  Event finished;
  const std::shared_ptr<Job> job(new Job{std::move(function), finished});
  const absl::Cleanup cancel_job = [&job, &finished, user_id, state = state_] {
    if (finished.is_set()) return;
    job->is_cancelled = true;
    const std::lock_guard lock(state->mutex);
    if (const auto user = state->users.find(user_id); user != state->users.end()) {
      std::erase(user->second->jobs, job);
    }
  };
  if (!add_job(user_id, job)) co_return false;
  co_return co_await finished.wait_until(deadline);
}

bool UserThreadPool::add_job(uint32_t user_id, std::shared_ptr<Job> job) {
  std::unique_lock lock(state_->mutex);
  std::shared_ptr<SharedState::User>& entry = state_->users[user_id];
  if (entry == nullptr) entry = std::make_shared<SharedState::User>();
  const std::shared_ptr<SharedState::User> user = entry;
  user->jobs.push_back(std::move(job));
  if (user->jobs.size() > user->idle_thread_count && user->thread_count < max_thread_count_per_user_) {
    try {
      std::thread([state = state_, user_id] {
        unshare_descriptor_table({state->completion_descriptor});
        std::unique_lock thread_lock(state->mutex);
        state->serve_user(user_id, thread_lock);
      }).detach();
      ++user->thread_count;
      ++user->idle_thread_count;
    } catch (const std::system_error&) {
      // A user can exhaust the machine's thread ids.
      if (user->thread_count == 0) return false;
    }
  }
  // A thread that wakes while the mutex is held would sleep once more.
  lock.unlock();
  user->job_added.notify_one();
  return true;
}

Task<> UserThreadPool::receive_completions() {
  while (true) {
    co_await wait_until_ready(completion_descriptor_, Descriptor::wait_read);
    eventfd_t count = 0;
    eventfd_read(state_->completion_descriptor, &count);
    const std::lock_guard lock(state_->mutex);
    for (const std::shared_ptr<Job>& job : state_->finished_jobs) {
      if (!job->is_cancelled) job->finished.set();
    }
    state_->finished_jobs.clear();
  }
}

}  // namespace gyrefs::fuse
