#pragma once

#include "cluster/membership.h"
#include "storage/object_store.h"

namespace gyrefs::space {

// Keeps the region table (the object kRegionTableObject): for each region its layout on the disks, its owner
// while it is being written, and its live bytes. It serves the ExtentStores, reuses rows without live bytes,
// and repairs shards in the background.
//
// It runs on ClusterView::leader, from when the metadata logs of all earlier leaders are replayed until the
// incarnation ends.
class SpaceManager {
 public:
  // Creates the region table if it does not exist, and salvages it whenever it is found damaged.
  static Task<Result<std::unique_ptr<SpaceManager>>> open(Environment environment,
                                                          cluster::Membership& membership,
                                                          rpc::RpcServer& server,
                                                          storage::ObjectStore& objects);
  ~SpaceManager();

  // True if the region table is intact, and has no shard on `disk`.
  bool is_disk_unused(DiskId disk) const;
  // True if `disk` has another boot than `previous_boot_id`, and all its shards are verified.
  bool is_disk_rebuilt(DiskId disk, uint64_t previous_boot_id) const;

 private:
  struct Components;
  SpaceManager(const Environment& environment, cluster::Membership& membership, rpc::RpcServer& server,
               storage::ObjectStore& objects, storage::Object& object);

  Task<Status> start_components();
  // Drops the changes that are only in memory, none of which has been acknowledged.
  Task<Status> restart_after_salvage();
  Task<> salvage_on_damage();

  Environment environment_;
  cluster::Membership& membership_;
  rpc::RpcServer& server_;
  storage::ObjectStore& objects_;
  storage::Object& object_;
  std::unique_ptr<Components> components_;
  TaskGroup tasks_;
};

}  // namespace gyrefs::space
