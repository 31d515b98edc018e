#pragma once

#include <set>

#include "base/result.h"
#include "cluster/cluster_view.h"
#include "proto/cluster.pb.h"
#include "runtime/environment.h"

// The rules for the disk table. The errors are for the administrator.
namespace gyrefs::cluster {

// Returns the table after the next step of `request`, or the table of `view` if no step is left or is
// possible yet. A change of an address has two steps, between which the disk has no address.
Result<DiskTable> plan_disk_change(const Config& config, const ClusterView& view,
                                   const proto::ChangeDiskRequest& request);

// Returns the disk that a block server with the settings `server` may serve. Fails with kDiskRemoved if the
// disk has been removed.
Result<DiskId> identify_disk(const DiskTable& table, const DiskEntry& server);

// Fails unless `name` is a disk whose metadata the other disks can take.
Result<DiskId> find_removable_disk(const Config& config, const DiskTable& table, const std::string& name);

// True for an added disk that has never had a lease, and so holds nothing.
bool is_unstarted_disk(const ClusterView& view, DiskId disk);

// Returns the failure groups with a disk that is down, and neither removed nor unstarted.
std::set<std::string_view> find_failed_groups(const ClusterView& view);

// Gives the DiskDirectory the table and history of the committed `view`, unless it has newer ones of that
// history.
void adopt_view_table(const Environment& environment, const ClusterView& view);

}  // namespace gyrefs::cluster
