#include "simulator/event_queue.h"

namespace gyrefs {

Duration EventQueue::get_random_duration(Duration minimum, Duration maximum) {
  if (maximum <= minimum) return minimum;
  return minimum + Duration(get_random_below((maximum - minimum).count() + 1));
}

bool EventQueue::get_random_bool(double probability) {
  return probability > 0 && static_cast<double>(generator_() >> 11) * 0x1p-53 < probability;
}

EventQueue::EventId EventQueue::schedule_at(TimePoint time, std::function<void()> callback) {
  const EventId event{std::max(time, now_), event_count_++};
  events_.emplace(event, std::move(callback));
  return event;
}

EventQueue::EventId EventQueue::schedule_after(Duration delay, std::function<void()> callback) {
  return schedule_at(now_ + delay, std::move(callback));
}

void EventQueue::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

bool EventQueue::run_until(const std::function<bool()>& predicate, Duration time_limit) {
  const TimePoint deadline = now_ + time_limit;
  while (!predicate()) {
    const auto event = events_.begin();
    if (event == events_.end() || event->first.first > deadline) {
      now_ = deadline;
      return predicate();
    }
    now_ = event->first.first;
    const std::function<void()> callback = std::move(event->second);
    events_.erase(event);
    callback();
  }
  return true;
}

}  // namespace gyrefs
