#pragma once

#include <algorithm>
#include <type_traits>

#include "base/config.h"
#include "base/guard.h"

// Every duration that decides how long a failure can stall a call, and the proof that the defaults keep P5's
// limit. An interval that only tunes one component is defined beside its code.
namespace gyrefs::inline base {

// Calls.

// P5: no system call takes longer.
constexpr Duration kMaxSystemCallDuration = 60s;
// A request that arrives after the timeout of its system call gets this long, at most twice in one call.
constexpr Duration kMaxGracePeriod = 2s;
// An extension ends this long before the timeout of its call, and the watchers learn of a failure meanwhile.
constexpr Duration kStallReportDuration = 500ms;
// A watcher that has not fetched the size this long after that report suspends its kernel's size.
constexpr Duration kSizeSuspensionDelay = 50ms;
// A metanode answers a query only within this time after it has asked every holder of a write token.
constexpr Duration kWriterRecallInterval = 8s;
// A write is logged before its metanode knows of it only if its call has this much time left. So every query
// after the timeout of that call includes the write (I14).
constexpr Duration kUnreportedWriteTimeout = 9s;
// A connection of the bulk lane breaks after this time without a frame, even if its peer answers pings.
constexpr Duration kBulkStallTimeout = 30s;
// An append or announcement bypasses a relay that has not answered after this time.
constexpr Duration kRelayTimeout = 1s;

// Block servers.

// A request waits this long for the server's lease.
constexpr Duration kAdmissionTimeout = 1s;
// The leader grants a region while it allocates the shards, so a write waits this long for its rows.
constexpr Duration kAllocationTimeout = 2s;
// A restarted replica waits this long for unreachable peers before a majority suffices.
constexpr Duration kCatchUpTimeout = 3s;
// In a cold start, a manager waits this long for the stamps of the last fault_tolerance failure groups.
constexpr Duration kStampCollectionTimeout = 3s;

// Disk health.

// A disk is slow if its operations take this long for kDiskHealthDelay, and those of most disks do not.
constexpr Duration kSlowDiskLatency = 1s;
// A disk is hung once an operation takes this long, until they have taken under half for kDiskHealthDelay.
constexpr Duration kHungDiskLatency = 5s;
// Replaces kHungDiskLatency while more than fault_tolerance failure groups would be out of service.
constexpr Duration kMaxDiskLatency = 20s;
constexpr Duration kDiskHealthDelay = 3s;
// A block server measures the latency of its disk at least this often.
constexpr Duration kDiskProbeInterval = 1s;
// A call to a disk that is out of service fails after at most this time.
constexpr Duration kDiskStatePollInterval = 500ms;
// A block server exits after this time without any readable sector.
constexpr Duration kUnreadableDiskTimeout = 60s;
// A disk that is out of service for less than this is probably restarting with its data.
constexpr Duration kDiskRebuildDelay = 60s;
// The time of a reboot. After a clean stop of a block server, its outage counts only from then on.
constexpr Duration kPlannedOutageDuration = 15min;
// A block server that stops tries this long to tell the leader.
constexpr Duration kStopAnnouncementTimeout = 2s;
// A shorter time in service between two failures counts toward kDiskRebuildDelay.
constexpr Duration kStableDiskUptime = 30s;
// The leader raises the write counter of a disk, and commits the reported ones, at most this often.
constexpr Duration kWriteCounterInterval = 1s;

// Retries.

// The bounds of the first and of the longest delay of a Backoff.
struct RetrySchedule {
  Duration initial_delay;
  Duration max_delay;
};

// After a redirection or a conflict, which a handoff of a few round trips resolves.
constexpr RetrySchedule kRedirectRetry{50us, 20ms};
// While a peer is unreachable, restarts or refuses the request.
constexpr RetrySchedule kPeerRetry{5ms, 500ms};
// After a failure that takes a recovery or an administrator to end, and that is logged each time.
constexpr RetrySchedule kSlowRetry{200ms, 2s};

// Leases.

// The leader waits at most this much longer for a silent node whose kernel has many pages to drop.
constexpr Duration kMaxInvalidationTime = 16s;

// Returns how long a grantor must wait, on its own clock, for the end of a lease of `duration` on the
// holder's clock. Covers a difference of 6% between the clock rates.
constexpr Duration add_drift_margin(Duration duration) {
  return std::is_constant_evaluated() || GYREFS_GUARD(drift_margin) ? duration + duration / 16 : duration;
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

// The durations of the cluster protocols, which all follow Config::lease_duration.
struct LeaseTiming {
  explicit LeaseTiming(const Config& config) : LeaseTiming(config.lease_duration) {}
  constexpr explicit LeaseTiming(Duration lease_duration)
      : base_period(std::max(lease_duration, 2 * std::min(lease_duration, kDefaultLeaseDuration))),
        node{lease_duration, lease_duration / 8},
        disk{base_period / 2, base_period / 14},
        leader{std::min(base_period / 3, lease_duration / 2),
               std::min(base_period / 18, lease_duration / 12)},
        request(lease_duration / 3),
        cache_margin(std::min(base_period / 10, lease_duration / 8)),
        silence_threshold(base_period * 3 / 10),
        peer_timeout(std::min<Duration>(base_period * 2 / 5, 4s)),
        kernel_wait_timeout(std::min<Duration>(lease_duration, 4s)),
        disk_down_timeout(base_period * 3 / 8),
        long_disk_outage(base_period * 5 / 2),
        probe_timeout(base_period / 5),
        watcher_timeout(2 * lease_duration),
        metadata_grace_period(base_period / 4),
        preallocated_write_grace_period(3 * base_period),
        disk_table_poll_interval(base_period / 10),
        retry_interval(lease_duration / 100) {}

  // The unit of the timeouts that a slow process must not reach. Every failure of a node costs a whole node
  // lease, so that is shorter: base_period is twice lease_duration up to 8 s, and then equals it
  // (journal/failover.md).
  Duration base_period;
  LeasePeriod node;
  LeasePeriod disk;
  // The cluster manager's votes, and the upper bound of the lease of each manager member.
  LeasePeriod leader;
  // A metanode may apply a change without the sender's confirmation for this long after it was sent.
  Duration request;
  // A node stops using its lease this long before the end, to leave time for emptying the kernel's caches.
  Duration cache_margin;
  // A member without a renewal for this time has missed one.
  Duration silence_threshold;
  // A connection breaks after this time without any frame from the peer, which answers pings.
  Duration peer_timeout;
  // Bounds a wait for the local kernel or its callers that delays other nodes.
  Duration kernel_wait_timeout;
  // A disk is down after this time without a renewal.
  Duration disk_down_timeout;
  // DiskState::is_long_outage is set after this time out of service.
  Duration long_disk_outage;
  // A member that cannot reach a peer reports it after kMaxProbeFailureCount probes of this duration.
  Duration probe_timeout;
  // A member that answers its keepalives, but not an announcement within this time, is reported as stalled.
  Duration watcher_timeout;
  // Calls fail with ENOSPC once a metadata area has been full for this long. Meanwhile other nodes finish
  // their removals, and move inline data to extents.
  Duration metadata_grace_period;
  // The same for a write to a preallocated range, which also waits for the leader's grant of a page quota.
  // The target of a region's compaction can occupy all free sectors meanwhile.
  Duration preallocated_write_grace_period;
  // A process that cannot reach a leader asks the block servers for a newer disk table this often.
  Duration disk_table_poll_interval;
  // The unit of the delays in an election.
  Duration retry_interval;
};

constexpr int kMaxProbeFailureCount = 4;

// Returns true if a node keeps its caches while a dead leader is replaced. Its pending long poll extends
// nothing, so its lease may have started two renewal intervals before the failure.
constexpr bool outlasts_election(const LeaseTiming& timing) {
  return timing.node.duration - 2 * timing.node.renewal_interval - timing.cache_margin >
         add_drift_margin(timing.leader.duration) + 8 * timing.retry_interval;
}

static_assert(outlasts_election(LeaseTiming(kDefaultLeaseDuration)));

// The sum.

// Returns the longest wait of a call for timeouts, if the leader, a node and a block server all fail, each at
// the worst moment. The replay of the node's logs follows, and takes milliseconds to seconds.
constexpr Duration get_max_stall_duration(const LeaseTiming& timing) {
  const Duration election = add_drift_margin(timing.leader.duration);
  // The leader arbitrates the report of an unreachable member in two further rounds of probes.
  const Duration report = std::max(timing.peer_timeout + (kMaxProbeFailureCount + 2) * timing.probe_timeout,
                                   timing.watcher_timeout);
  const Duration expulsion = add_drift_margin(timing.node.duration);
  const Duration fence = add_drift_margin(timing.disk.duration);
  const Duration disk_failover =
      std::max(timing.peer_timeout + kAdmissionTimeout + kCatchUpTimeout,
               kHungDiskLatency + 2 * timing.disk.renewal_interval + kDiskStatePollInterval);
  return election + report + expulsion + fence + disk_failover;
}

// 2.1 + 12.8 + 4.3 + 4.3 + 7.2 = 30.7 s, and 17 s more for the largest page cache. So a call outlasts such a
// recovery, and otherwise fails within 55 + 4 s.
static_assert(get_max_stall_duration(LeaseTiming(kDefaultLeaseDuration)) +
                  add_drift_margin(kMaxInvalidationTime) <
              kDefaultOperationTimeout);
static_assert(kDefaultOperationTimeout + 2 * kMaxGracePeriod < kMaxSystemCallDuration);
static_assert(add_drift_margin(kWriterRecallInterval) < kUnreportedWriteTimeout);
static_assert(kMaxDiskLatency < kBulkStallTimeout && kBulkStallTimeout < kDefaultOperationTimeout);

}  // namespace gyrefs::inline base
