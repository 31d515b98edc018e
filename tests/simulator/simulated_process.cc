#include "simulator/simulated_process.h"

#include <spdlog/details/null_mutex.h>
#include <spdlog/sinks/base_sink.h>

#include <cmath>
#include <cstdlib>

#include "base/check.h"
#include "simulator/simulator.h"

namespace gyrefs {
namespace {

constexpr Duration kInitialWallTime = 1'700'000'000s;
constexpr Duration kMaxWorkerDelay = 200us;
// Steps take no time, except that this many in succession take kBusyDelay, so a busy loop cannot stop time.
constexpr uint64_t kMaxImmediateSteps = 1000;
constexpr Duration kBusyDelay = 1ms;
// The limit of a delay is DelayOptions::maximum_delay divided by one of this many powers of two.
constexpr uint64_t kDelayScaleCount = 6;

class VirtualTimeSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  explicit VirtualTimeSink(const EventQueue& events) : events_(events) {}

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    const std::chrono::duration<double> time = events_.get_time().time_since_epoch();
    fmt::print(stderr, "{:11.6f} {} {}: {}\n", time.count(), message.logger_name,
               spdlog::level::to_string_view(message.level), message.payload);
  }
  void flush_() override {}

  const EventQueue& events_;
};

// The frame keeps the closure of `main` alive.
Task<> run_main(SimulatedProcess::MainFunction main, Environment environment) { co_await main(environment); }

Task<> run_and_set_flag(Task<> task, bool& is_finished) {
  co_await task;
  is_finished = true;
}

Duration scale_duration(Duration duration, double factor) {
  return Duration(std::llround(static_cast<double>(duration.count()) * factor));
}

}  // namespace

SimulatedProcess::SimulatedProcess(Simulator& simulator, std::string host)
    : simulator_(simulator),
      host_(std::move(host)),
      logger_(host_, std::make_shared<VirtualTimeSink>(simulator)),
      clock_base_(simulator.get_random_duration(1h, 1000h)),
      clock_base_time_(simulator.get_time()),
      clock_offset_(clock_base_ - clock_base_time_),
      tasks_(std::in_place, *this) {
  const char* level = std::getenv("GYREFS_SIMULATOR_LOG");
  logger_.set_level(level == nullptr ? spdlog::level::off : spdlog::level::from_str(level));
}

SimulatedProcess::~SimulatedProcess() = default;

Environment SimulatedProcess::get_environment() {
  return {*this, &*tasks_, simulator_.get_config(), metrics_, logger_, disk_directory_};
}

void SimulatedProcess::boot() {
  if (!is_crashed()) return;
  logger_.info("process restarted");
  crash_kind_.reset();
  disk_directory_ = {};
  tasks_.emplace(*this);
  simulator_.get_network().handle_boot(*this);
  on_deadline_changed();
}

void SimulatedProcess::start(MainFunction main) {
  boot();
  main_ = std::move(main);
  spawn(run_main(main_, get_environment()));
}

void SimulatedProcess::restart() {
  GYREFS_CHECK(is_crashed());
  boot();
  if (main_) spawn(run_main(main_, get_environment()));
}

void SimulatedProcess::run_to_completion(Task<> task, Duration time_limit) {
  bool is_finished = false;
  TaskGroup group(&*tasks_);
  group.spawn(run_and_set_flag(std::move(task), is_finished));
  simulator_.run_until([&] { return group.is_empty(); }, time_limit);
  if (is_finished) return;
  throw std::runtime_error(fmt::format("seed {}: the coroutine of process {} {}", simulator_.get_seed(),
                                       host_,
                                       group.is_empty() ? "was cancelled" : "exceeded its time_limit"));
}

void SimulatedProcess::crash(CrashKind kind) {
  GYREFS_CHECK(!is_in_step_);
  logger_.info(kind == CrashKind::kKill ? "process killed" : "process lost power");
  crash_kind_ = kind;
  ++crash_count_;
  steps_until_pause_.reset();
  simulator_.get_network().handle_crash(*this);
  busy_end_ = {};
  tasks_->cancel();
  callbacks_.clear();
  for (const auto& disk : simulator_.get_disks()) {
    if (disk->owner_ != this) continue;
    kind == CrashKind::kKill ? disk->complete_all() : disk->lose_power();
  }
}

void SimulatedProcess::pause(uint64_t step_count) {
  if (is_crashed()) return;
  logger_.info("process pauses after {} steps", step_count);
  steps_until_pause_ = step_count;
}

void SimulatedProcess::resume() {
  logger_.info("process resumed");
  steps_until_pause_.reset();
  on_deadline_changed();
}

void SimulatedProcess::pause_machine() {
  pause();
  drift_before_pause_ = clock_drift_;
  set_clock_drift(-1);
}

void SimulatedProcess::resume_machine(PauseVisibility visibility) {
  if (visibility == PauseVisibility::kWallClock)
    wall_clock_offset_ += simulator_.get_time() - clock_base_time_;
  set_clock_drift(std::exchange(drift_before_pause_, std::nullopt).value());
  resume();
}

void SimulatedProcess::set_clock_drift(double drift) {
  clock_base_ = get_time();
  clock_base_time_ = simulator_.get_time();
  clock_drift_ = drift;
  on_deadline_changed();
}

Duration SimulatedProcess::cancel_remaining_cpu_time() {
  const TimePoint now = simulator_.get_time();
  if (busy_end_ <= now) return {};
  const Duration remaining_time = std::exchange(busy_end_, now) - now;
  on_deadline_changed();
  return remaining_time;
}

void SimulatedProcess::set_external_cpu_load(CpuLoad load) {
  read_cpu_times();
  external_cpu_load_ = load;
}

CpuTimes SimulatedProcess::read_cpu_times() {
  const TimePoint now = simulator_.get_time();
  const Duration elapsed = now - std::exchange(cpu_accounting_time_, now);
  const Duration idle_time = scale_duration(elapsed, external_cpu_load_.count_idle_cores()) -
                             std::exchange(unaccounted_cpu_time_, {});
  accounted_cpu_times_.core_count = external_cpu_load_.core_count;
  accounted_cpu_times_.total_time += (elapsed * external_cpu_load_.core_count).count();
  accounted_cpu_times_.idle_time += std::max(idle_time, 0ns).count();
  accounted_cpu_times_.stolen_time +=
      scale_duration(elapsed * external_cpu_load_.core_count, external_cpu_load_.stolen_fraction).count();
  return accounted_cpu_times_;
}

TimePoint SimulatedProcess::get_time() {
  const Duration elapsed = simulator_.get_time() - clock_base_time_;
  return clock_base_ + elapsed + scale_duration(elapsed, clock_drift_);
}

WallTime SimulatedProcess::get_wall_time() {
  return (get_time().time_since_epoch() - clock_offset_ + kInitialWallTime + wall_clock_offset_).count();
}

uint64_t SimulatedProcess::get_random_number() { return simulator_.get_random_number(); }

void SimulatedProcess::fill_secure_random_bytes(std::span<uint8_t> bytes) {
  uint64_t number = 0;
  for (size_t index = 0; index < bytes.size(); ++index, number >>= 8) {
    if (index % sizeof number == 0) number = get_random_number();
    bytes[index] = static_cast<uint8_t>(number);
  }
}

void SimulatedProcess::post(std::function<void()> callback) {
  if (is_crashed()) return;
  callbacks_.push_back(std::move(callback));
  on_deadline_changed();
}

void SimulatedProcess::post_to_worker(std::function<void()> work) {
  if (is_crashed()) return;
  simulator_.schedule_after(simulator_.get_random_duration(1us, kMaxWorkerDelay),
                            [this, crash_count = crash_count_, work = std::move(work)] {
                              if (crash_count == crash_count_) work();
                            });
}

Result<std::unique_ptr<Listener>> SimulatedProcess::listen(const Address& address) {
  return simulator_.get_network().listen(*this, address);
}

Task<Result<std::unique_ptr<Connection>>> SimulatedProcess::connect(Address address, Lane /*lane*/) {
  return simulator_.get_network().connect(*this, std::move(address));
}

void SimulatedProcess::on_deadline_changed() {
  if (is_in_step_ || is_crashed() || is_paused()) return;
  const TimePoint deadline = callbacks_.empty() ? get_next_deadline() : TimePoint::min();
  if (deadline == TimePoint::max()) return;
  const TimePoint now = get_time();
  TimePoint step_time = simulator_.get_time();
  if (deadline > now) {
    const Duration delay = std::min<Duration>(deadline - now, 1000h);
    step_time += std::max(1ns, scale_duration(delay, 1 / (1 + clock_drift_)));
  }
  step_time = std::max(step_time, busy_end_);
  if (next_step_) {
    if (next_step_->first <= step_time) return;
    simulator_.cancel_event(*next_step_);
  }
  next_step_ = simulator_.schedule_at(step_time, [this] { run_step(); });
}

void SimulatedProcess::delay_random_waiters(IntrusiveList<Waiter>& waiters) {
  const DelayOptions& options = simulator_.get_delay_options();
  for (auto entry = waiters.begin(); entry != waiters.end();) {
    Waiter& waiter = *entry++;
    // The start of a task is no suspension point: TaskGroup guarantees the order in which tasks start.
    const bool is_task_start = waiter.scheduler == nullptr;
    if (is_task_start || !simulator_.get_random_bool(options.probability)) continue;
    // Cancellation removes the waiter from this list.
    const auto delayed = std::make_shared<IntrusiveList<Waiter>>();
    waiter.unlink();
    delayed->push_back(waiter);
    ++metrics_.get_counter("delayed_resumption_count");
    const Duration limit = options.maximum_delay / (1 << simulator_.get_random_below(kDelayScaleCount));
    simulator_.schedule_after(simulator_.get_random_duration(0ns, limit), [this, delayed] {
      if (!delayed->empty()) schedule(delayed->front());
    });
  }
}

void SimulatedProcess::run_step() {
  next_step_.reset();
  if (is_crashed() || is_paused()) return;
  if (steps_until_pause_) --*steps_until_pause_;
  is_in_step_ = true;
  for (const auto& callback : std::exchange(callbacks_, {})) callback();
  IntrusiveList<Waiter> waiters = take_ready_waiters(get_time());
  delay_random_waiters(waiters);
  busy_end_ = simulator_.get_time();
  for (size_t count = max_cpu_time_ > 0ns ? waiters.size() : 0; count > 0; --count)
    busy_end_ += simulator_.get_random_duration(0ns, max_cpu_time_);
  unaccounted_cpu_time_ += busy_end_ - simulator_.get_time();
  resume_waiters(std::move(waiters));
  is_in_step_ = false;
  if (callbacks_.empty() && get_next_deadline() > get_time()) {
    immediate_step_count_ = 0;
  } else if (++immediate_step_count_ % kMaxImmediateSteps == 0) {
    next_step_ = simulator_.schedule_at(busy_end_ + kBusyDelay, [this] { run_step(); });
    return;
  }
  on_deadline_changed();
}

}  // namespace gyrefs
