#pragma once

#include "cli/machine.h"

// A split is a pair of failure groups that fail together. Either their names differ only in spelling, or they
// have block servers on one machine, of which at least one has the default failure_group. The checks accept
// the second kind in a trial cluster, whose block servers all have loopback addresses.
namespace gyrefs::cli {

// Returns `name` in ASCII lower case, without a final dot, and without spaces, hyphens and underscores except
// for one space between two digits.
std::string normalize_group_name(std::string_view name);

struct FailureGroupSplits {
  // One sentence for each split.
  std::vector<std::string> descriptions;
  // The number of failures that the cluster tolerates if the groups of each split fail together.
  size_t fault_tolerance = 0;
};

// `machines` has one entry for each of `disks`. An empty machine_id equals no other.
FailureGroupSplits find_group_splits(const std::vector<DiskEntry>& disks,
                                     const std::vector<Machine>& machines, size_t fault_tolerance);

// Fails with EINVAL if the initial block servers of `config` have a split. Of the machines, it knows only the
// local one.
Status check_initial_groups(const Config& config);

// Fails with EINVAL if the addition of `server` to the running cluster would create a split.
Task<Status> check_added_group(AdminClient client, DiskEntry server);

}  // namespace gyrefs::cli
