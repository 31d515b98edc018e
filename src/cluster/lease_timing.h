#pragma once

#include <algorithm>

#include "base/config.h"
#include "base/guard.h"

namespace gyrefs::cluster {

// Returns how long a grantor must wait, on its own clock, for the end of a lease of `duration` on the
// holder's clock. Covers a difference of 6% between the clock rates.
inline Duration add_drift_margin(Duration duration) {
  return GYREFS_GUARD(drift_margin) ? duration + duration / 16 : duration;
}

// Returns a time that has passed on every other clock once `duration` has passed on this one.
constexpr Duration subtract_drift_margin(Duration duration) { return duration - duration / 16; }

// One kind of lease.
struct LeasePeriod {
  Duration duration;
  Duration renewal_interval;

  // Returns how long the grantor may hold a renewal, as a long poll, if the lease has `remaining_time` left.
  Duration get_max_wait_time(Duration remaining_time) const {
    return std::clamp(remaining_time - duration / 2, Duration::zero(), renewal_interval);
  }
};

// The durations of the cluster protocols, which all scale with Config::lease_duration.
struct LeaseTiming {
  explicit LeaseTiming(const Config& config) : LeaseTiming(config.lease_duration) {}
  explicit LeaseTiming(Duration lease_duration)
      : node{lease_duration, lease_duration / 5},
        disk{lease_duration / 2, lease_duration / 14},
        leader{lease_duration / 3, lease_duration / 18},
        request(lease_duration / 3),
        cache_margin(lease_duration / 10),
        disk_down_timeout(lease_duration * 3 / 10),
        probe_timeout(lease_duration / 5),
        retry_interval(lease_duration / 100) {}

  // Returns the time without a renewal after which a member has missed one.
  Duration get_silence_threshold() const { return node.renewal_interval * 3 / 2; }

  LeasePeriod node;
  LeasePeriod disk;
  // The cluster manager's votes, and the upper bound of the lease of each manager member.
  LeasePeriod leader;
  // A metanode may apply a change without the sender's confirmation for this long after it was sent.
  Duration request;
  // A node stops using its lease this long before the end, to leave time for emptying the kernel's caches.
  Duration cache_margin;
  // DiskState::is_up is cleared after this time without a renewal.
  Duration disk_down_timeout;
  Duration probe_timeout;
  Duration retry_interval;
};

}  // namespace gyrefs::cluster
