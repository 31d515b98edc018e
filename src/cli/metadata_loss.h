#pragma once

#include "cli/admin_client.h"

// More than fault_tolerance replicas of some metadata were wiped or damaged together. No check can show that
// nothing was lost, so the block servers report it until the administrator acknowledges it.
namespace gyrefs::cli {

// Returns the problem that `status` and `fsck` print.
std::string describe_metadata_loss(const Config& config);

// Returns true if one of the block servers in `disks` answers, and reports a loss.
Task<bool> is_metadata_loss_reported(AdminClient client, const DiskTable& disks);

}  // namespace gyrefs::cli
