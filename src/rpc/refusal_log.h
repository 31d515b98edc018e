#pragma once

#include <set>

#include "runtime/environment.h"

namespace gyrefs {

// Counts and logs refused connections. In each interval it logs a message once, and a bounded number of them.
class RefusalLog {
 public:
  static constexpr Duration kInterval = 1min;
  static constexpr size_t kMaxMessageCount = 10;

  void add_refusal(const Environment& environment, const std::string& message);

 private:
  TimePoint interval_end_ = TimePoint::min();
  std::set<std::string> logged_messages_;
  uint64_t suppressed_count_ = 0;
};

}  // namespace gyrefs
