#include "runtime/rate_limited_log.h"

namespace gyrefs::inline runtime {

void RateLimitedLog::add_error(const std::string& message) {
  ++error_count_;
  if (const TimePoint now = environment_.runtime.get_time(); now >= interval_end_) {
    if (suppressed_count_ > 0) {
      environment_.logger.error("{} more {} were not logged", suppressed_count_, description_);
    }
    logged_messages_.clear();
    suppressed_count_ = 0;
    interval_end_ = now + kInterval;
  }
  if (logged_messages_.size() < kMaxMessageCount && logged_messages_.insert(message).second) {
    environment_.logger.error("{}", message);
  } else {
    ++suppressed_count_;
  }
}

}  // namespace gyrefs::inline runtime
