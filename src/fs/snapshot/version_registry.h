#pragma once

#include "fs/metanode/inode_owner.h"
#include "proto/snapshot.pb.h"

// The registry has one entry for each header version, so that the deletion of a snapshot visits only the
// inodes that have changed. It is stored in the object of the root directory.
namespace gyrefs::fs {

// Sends `request` to the metanode of the root directory, and returns once it is durable.
Task<Status> send_registry_update(const NodeContext& context, InodeCache& inodes,
                                  proto::UpdateRegistryRequest request);
// At that metanode.
Task<Status> apply_registry_update(InodeOwner& owner, const proto::UpdateRegistryRequest& request);

// Purges each inode with a registration that `snapshots` do not cover, and removes that registration. Every
// member has a view with `snapshots`, or a later one.
Task<Status> purge_registered_inodes(const NodeContext& context, InodeCache& inodes,
                                     cluster::SnapshotList snapshots);

}  // namespace gyrefs::fs
