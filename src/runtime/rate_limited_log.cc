#include "runtime/rate_limited_log.h"

namespace gyrefs {

void RateLimitedLog::add_error(const Environment& environment, const std::string& message) {
  environment.count_event(counter_name_);
  if (const TimePoint now = environment.runtime.get_time(); now >= interval_end_) {
    if (suppressed_count_ > 0) {
      environment.logger.error("{} more {} were not logged", suppressed_count_, description_);
    }
    *this = {counter_name_, description_};
    interval_end_ = now + kInterval;
  }
  if (logged_messages_.size() < kMaxMessageCount && logged_messages_.insert(message).second) {
    environment.logger.error("{}", message);
  } else {
    ++suppressed_count_;
  }
}

}  // namespace gyrefs
