#include "runtime/linux/event_loop.h"

#include <fmt/core.h>
#include <pthread.h>

#include <csignal>

#include "runtime/synchronization.h"

namespace gyrefs {

EventLoop::EventLoop(size_t worker_count) {
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_BLOCK, &all_signals, &previous_signals);
  for (size_t index = 0; index < std::max<size_t>(worker_count, 1); ++index) {
    workers_.emplace_back([this] { worker_context_.run(); });
    pthread_setname_np(workers_.back().native_handle(), "gyrefs-worker");
  }
  pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
}

EventLoop::~EventLoop() {
  worker_context_.stop();
  for (std::thread& worker : workers_) worker.join();
}

void EventLoop::run_deferred() {
  while (!deferred_.empty()) {
    for (const auto& callback : std::exchange(deferred_, {})) callback();
  }
}

Task<> wait_until_ready(Descriptor& descriptor, Descriptor::wait_type direction) {
  const auto ready = std::make_shared<Event>();
  descriptor.async_wait(direction, [ready](boost::system::error_code) { ready->set(); });
  co_await ready->wait();
}

Status make_system_error(int error_number, std::string_view action) {
  return make_error(error_number,
                    fmt::format("{}: {}", action, std::generic_category().message(error_number)));
}

}  // namespace gyrefs
