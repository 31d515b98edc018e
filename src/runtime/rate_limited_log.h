#pragma once

#include <set>

#include "runtime/environment.h"

namespace gyrefs::inline runtime {

// Counts and logs errors of one kind. In each interval it logs a message once, and a bounded number of them.
class RateLimitedLog {
 public:
  static constexpr Duration kInterval = 1min;
  static constexpr size_t kMaxMessageCount = 10;

  // Creates the counter, because an alert on its increase needs a sample from before the first error.
  // `description` is the plural noun for the errors, and outlives the log.
  RateLimitedLog(const Environment& environment, std::string_view counter_name, std::string_view description)
      : environment_(environment),
        error_count_(environment.metrics.get_counter(counter_name)),
        description_(description) {}

  void add_error(const std::string& message);

 private:
  Environment environment_;
  uint64_t& error_count_;
  std::string_view description_;
  TimePoint interval_end_ = TimePoint::min();
  std::set<std::string> logged_messages_;
  uint64_t suppressed_count_ = 0;
};

}  // namespace gyrefs::inline runtime
