#pragma once

#include "cli/admin_client.h"

// More than fault_tolerance replicas of some metadata were wiped or damaged together. No check can show that
// nothing was lost, so the block servers report it until the administrator acknowledges it.
namespace gyrefs::cli {

// Returns the problem that `status` and `fsck` print.
std::string describe_metadata_loss(const Config& config);

constexpr const char* kDamagedMetadataProblem =
    "every replica of some metadata is damaged, so it is unavailable; run gyrefs fsck --repair";

// Waits until the block servers in `disks` that answer have caught up. Fails with ETIMEDOUT after `timeout`,
// and with EIO if some metadata has no intact replica.
Task<Status> wait_for_metadata_repair(AdminClient client, const DiskTable& disks, Duration timeout);

// Returns true if one of the block servers in `disks` answers, and reports a loss.
Task<bool> is_metadata_loss_reported(AdminClient client, const DiskTable& disks);

}  // namespace gyrefs::cli
