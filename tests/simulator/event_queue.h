#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <random>

#include "base/types.h"

namespace gyrefs {

// Virtual time, the events that advance it, and the random numbers of one simulation.
class EventQueue {
 public:
  // The due time and a sequence number.
  using EventId = std::pair<TimePoint, uint64_t>;

  explicit EventQueue(uint64_t seed) : seed_(seed), generator_(seed) {}

  uint64_t get_seed() const { return seed_; }
  // The true time, which starts at 0. Each process has its own clock.
  TimePoint get_time() const { return now_; }
  // Equal in two runs with the same seed.
  uint64_t get_event_count() const { return event_count_; }

  uint64_t get_random_number() { return generator_(); }
  // Returns a value in [0, bound).
  uint64_t get_random_below(uint64_t bound) { return generator_() % bound; }
  Duration get_random_duration(Duration minimum, Duration maximum);
  // Returns true with `probability`.
  bool get_random_bool(double probability);

  // Runs `callback` outside any process. Events with equal times run in the order of these calls.
  EventId schedule_at(TimePoint time, std::function<void()> callback);
  EventId schedule_after(Duration delay, std::function<void()> callback);
  void cancel_event(EventId event) { events_.erase(event); }

  // These two are not for use in coroutines.
  void run_for(Duration duration);
  // Evaluates `predicate` after each event. Returns false if it is still false after `time_limit`.
  bool run_until(const std::function<bool()>& predicate, Duration time_limit);

 protected:
  void discard_events() { events_.clear(); }

 private:
  uint64_t seed_;
  std::mt19937_64 generator_;
  TimePoint now_{};
  uint64_t event_count_ = 0;
  absl::btree_map<EventId, std::function<void()>> events_;
};

}  // namespace gyrefs
