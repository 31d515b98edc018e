#include "fs/isolation_watchdog.h"

#include <algorithm>

#include "base/timeouts.h"

namespace gyrefs::fs {

Task<> watch_for_isolation(Environment environment, cluster::Membership& membership,
                           const block::VersionedClient& blocks) {
  const auto is_up = [&](DiskId disk) { return membership.get_view().disks[disk].is_up(); };
  while (true) {
    co_await environment.runtime.sleep_for(LeaseTiming(environment.config).base_period / 4);
    if (std::ranges::any_of(blocks.get_blocking_disks(LeaseTiming(environment.config).base_period * 3 / 2),
                            is_up)) {
      environment.logger.warn("cannot reach a majority of the block servers that are up");
      membership.report_stalled(membership.get_incarnation());
    }
  }
}

}  // namespace gyrefs::fs
