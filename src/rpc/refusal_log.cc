#include "rpc/refusal_log.h"

namespace gyrefs {

void RefusalLog::add_refusal(const Environment& environment, const std::string& message) {
  environment.count_event("rpc_refused_connections");
  if (const TimePoint now = environment.runtime.get_time(); now >= interval_end_) {
    if (suppressed_count_ > 0) {
      environment.logger.error("{} more refused connections were not logged", suppressed_count_);
    }
    *this = {};
    interval_end_ = now + kInterval;
  }
  if (logged_messages_.size() < kMaxMessageCount && logged_messages_.insert(message).second) {
    environment.logger.error("{}", message);
  } else {
    ++suppressed_count_;
  }
}

}  // namespace gyrefs
