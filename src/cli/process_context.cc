#include "cli/process_context.h"

#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <csignal>

namespace gyrefs {
namespace {

template <typename T>
Task<> set_event_after(Task<T> task, Event& event) {
  co_await task;
  event.set();
}

Task<> wait_for_either(Runtime& runtime, Task<> first, Task<> second) {
  Event finished;
  TaskGroup group(runtime);
  group.spawn(set_event_after(std::move(first), finished));
  group.spawn(set_event_after(std::move(second), finished));
  co_await finished.wait();
}

}  // namespace

ProcessContext::ProcessContext(Config config, const std::string& name)
    : config_(std::move(config)),
      logger_(std::make_shared<spdlog::logger>(name, std::make_shared<spdlog::sinks::stderr_sink_mt>())) {
  spdlog::cfg::load_env_levels();
  logger_->set_level(spdlog::get_level());
  // A closed log pipe must not end a daemon.
  std::signal(SIGPIPE, SIG_IGN);
}

Event& ProcessContext::get_termination_event() {
  if (!termination_event_) {
    tasks_.spawn(set_event_after(runtime_.wait_for_termination_signal(), termination_event_.emplace()));
  }
  return *termination_event_;
}

void ProcessContext::run_until_terminated(Task<> task) {
  runtime_.run(wait_for_either(runtime_, std::move(task), get_termination_event().wait()));
}

}  // namespace gyrefs
