#pragma once

#include <set>

#include "runtime/environment.h"

namespace gyrefs {

// Counts and logs errors of one kind. In each interval it logs a message once, and a bounded number of them.
class RateLimitedLog {
 public:
  static constexpr Duration kInterval = 1min;
  static constexpr size_t kMaxMessageCount = 10;

  // `description` is the plural noun for the errors. Both strings outlive the log.
  RateLimitedLog(std::string_view counter_name, std::string_view description)
      : counter_name_(counter_name), description_(description) {}

  void add_error(const Environment& environment, const std::string& message);

 private:
  std::string_view counter_name_;
  std::string_view description_;
  TimePoint interval_end_ = TimePoint::min();
  std::set<std::string> logged_messages_;
  uint64_t suppressed_count_ = 0;
};

}  // namespace gyrefs
