#pragma once

#include <sched.h>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <functional>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "base/types.h"
#include "runtime/linux/worker_pool.h"
#include "runtime/task.h"

namespace gyrefs::inline runtime {

namespace asio = boost::asio;
using Descriptor = asio::posix::stream_descriptor;

// The Asio context and the worker threads of a LinuxRuntime. Only the event loop waits for descriptors: an
// event in a context with several threads also wakes a second one, to poll meanwhile.
class EventLoop {
 public:
  using Transfer = std::function<void(bool is_on_worker)>;

  // A transfer of at most this size takes less time than waking a worker.
  static constexpr size_t kMaxSmallTransferSize = 64 * kKiB;

  EventLoop(size_t worker_count, Duration spin_duration);

  asio::io_context& get_context() { return context_; }
  WorkerPool& get_workers() { return workers_; }

  // Runs `callback` before the loop next polls, so that one system call submits the I/O of a whole turn.
  void defer(std::function<void()> callback) { deferred_.push_back(std::move(callback)); }
  void run_deferred();
  // Runs `transfer`, which copies and authenticates `size` bytes, now or later in this turn, or on a worker.
  // The event loop takes a bounded share of each turn's transfers, which saves two thread switches for each.
  void start_transfer(size_t size, Transfer transfer);
  // Runs the ready handlers of the event loop's context. If `may_block` is set, first waits for one.
  void run_handlers(bool may_block);

 private:
  using WorkGuard = asio::executor_work_guard<asio::io_context::executor_type>;

  void wait_for_handler();
  // Polls until spin_duration_ after `start`. Returns whether a handler ran.
  bool spin_for_handler(TimePoint start);

  asio::io_context context_{1};
  WorkGuard guard_{context_.get_executor()};
  std::vector<std::function<void()>> deferred_;
  // The share of the event loop in the current turn.
  size_t small_transfer_count_ = 0;
  Transfer large_transfer_;
  TimePoint large_transfers_disabled_until_;
  // Destroyed before context_, whose descriptors its jobs may own.
  WorkerPool workers_;

  // False if the process started with one usable CPU, where a handoff to a worker only adds context switches.
  const bool has_parallel_workers_;
  const size_t max_small_transfer_count_;
  Duration spin_duration_;
  // The last wait ended within spin_duration_, so the next one probably does too.
  bool was_wait_short_ = false;
  // Set when another thread needed the CPU, and after a long wait.
  TimePoint spin_disabled_until_;
};

// Returns the event loop's context. `runtime` is a LinuxRuntime.
asio::io_context& get_io_context(Runtime& runtime);

// Returns the affinity of the calling thread, or an empty set if the machine has more cores than a set holds.
cpu_set_t get_usable_cores();

// Starts a thread that runs `context` with all signals blocked.
std::thread start_context_thread(asio::io_context& context, const char* name);

// `descriptor` belongs to the event loop's context.
Task<> wait_until_ready(Descriptor& descriptor, Descriptor::wait_type direction);

// Returns the error "`action`: <text of error_number>".
Status make_system_error(int error_number, std::string_view action);

}  // namespace gyrefs::inline runtime
