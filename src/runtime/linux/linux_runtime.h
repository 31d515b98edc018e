#pragma once

#include <memory>
#include <optional>

#include "runtime/combinators.h"
#include "runtime/network.h"

namespace gyrefs::inline runtime {

// The Runtime of a real process. Its event loop runs on the thread that calls run.
// Every TaskGroup, Connection, Listener and Disk that uses it is destroyed before it.
class LinuxRuntime final : public Runtime {
 public:
  static constexpr size_t kDefaultWorkerCount = 4;
  static constexpr Duration kDefaultSpinDuration = 200us;

  // The workers run post_to_worker and large transfers. They block all signals. One more thread starts when a
  // host name is first resolved.
  //
  // While events arrive less than `spin_duration` apart and no other thread needs the CPU, the event loop
  // polls instead of sleeping. 0 disables that, which saves CPU time and costs a wakeup for each message.
  explicit LinuxRuntime(size_t worker_count = kDefaultWorkerCount,
                        Duration spin_duration = kDefaultSpinDuration);
  ~LinuxRuntime() override;

  // Runs the event loop until `task` finishes, and returns its result. May be called again.
  template <typename T>
  T run(Task<T> task) {
    if constexpr (std::is_void_v<T>) {
      run_to_completion(std::move(task));
    } else {
      std::optional<T> result;
      run_to_completion(internal::store_result(std::move(task), result));
      return std::move(result).value();
    }
  }

  // Returns the number of the first SIGTERM or SIGINT. The first call installs the handlers, at once and
  // not when the Task is awaited.
  Task<int> wait_for_termination_signal();

  TimePoint get_time() override;
  Duration get_uncounted_time(TimePoint start) override;
  WallTime get_wall_time() override;
  uint64_t get_random_number() override;
  void fill_secure_random_bytes(std::span<uint8_t> bytes) override;
  Network& get_network() override;
  void post(std::function<void()> callback) override;
  void post_to_worker(std::function<void()> work) override;

  // Defined in runtime/linux/event_loop.h, for the network and the disks.
  class EventLoop& get_event_loop();

 private:
  struct State;

  CpuTimes read_cpu_times() override;
  void on_deadline_changed() override {}
  void run_to_completion(Task<> task);

  std::unique_ptr<State> state_;
};

}  // namespace gyrefs::inline runtime
