#pragma once

#include "cli/admin_client.h"

// More than fault_tolerance replicas of some metadata were wiped or damaged together. No check can show that
// nothing was lost, so the block servers report it until the end of a repair.
namespace gyrefs::cli {

// Returns the problem that `status` and `fsck` print.
std::string describe_metadata_loss(const Config& config);

// Waits until the block servers in `disks` that answer have caught up. Fails with ETIMEDOUT after `timeout`,
// and with EIO if some metadata is unavailable until a repair.
Task<Status> wait_for_metadata_repair(AdminClient client, const DiskTable& disks, Duration timeout);

}  // namespace gyrefs::cli
