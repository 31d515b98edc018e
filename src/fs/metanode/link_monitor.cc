#include "fs/metanode/link_monitor.h"

#include "fs/client/relay_call.h"

namespace gyrefs::fs {
namespace {

// The sampling interval, the tolerated lateness of a lease renewal, and the timeout of a ping.
constexpr Duration kLinkCheckInterval = 150ms;
// A link flaps while it has had two outages within this time.
constexpr Duration kLinkOutageRetention = 30s;

}  // namespace

void LinkMonitor::record_request(Incarnation sender) {
  last_sender_ = sender;
  last_request_time_ = context_.runtime.get_time();
  if (tasks_.is_empty()) tasks_.spawn(detect_outages());
}

bool LinkMonitor::is_flapping() const {
  return context_.runtime.get_time() < previous_outage_time_ + kLinkOutageRetention &&
         GYREFS_GUARD(flapping_metanode);
}

// Each sign has other causes too, such as a slow leader, an idle job or a dead sender. So all must coincide.
Task<> LinkMonitor::detect_outages() {
  Runtime& runtime = context_.runtime;
  while (runtime.get_time() < last_request_time_ + lease_period_.duration) {
    co_await runtime.sleep_for(kLinkCheckInterval);
    // A lease starts with its long poll, which the next one follows.
    const TimePoint renewal_deadline = context_.membership.get_lease_end() - lease_period_.duration +
                                       2 * lease_period_.renewal_interval + kLinkCheckInterval;
    const TimePoint request_time = last_request_time_;
    if (runtime.get_time() < std::max(renewal_deadline, request_time + kLinkCheckInterval) ||
        request_time < last_outage_time_)
      continue;
    const auto reply = co_await call_optional_member<proto::ReadClockReply>(
        context_, last_sender_, proto::ReadClockRequest(), kLinkCheckInterval);
    if (reply.ok() || last_request_time_ != request_time) continue;
    context_.count_event("metanode_link_outage_count");
    previous_outage_time_ = std::exchange(last_outage_time_, runtime.get_time());
  }
}

}  // namespace gyrefs::fs
