#pragma once

#include "cluster/membership.h"
#include "storage/object_store.h"

namespace gyrefs::space {

constexpr std::string_view kSalvageWaitMessage =
    "the region table is damaged, and is not rebuilt while a block server is down; start every block server, "
    "or run gyrefs fsck --repair and name each lost disk in --without";

// Makes a damaged region table loadable. It recovers lost records from the block servers, keeps the records
// and live ranges that are readable and well-formed, and erases all other entries, so that RegionTable::open
// builds the indexes again. An interrupted call leaves the table marked, see needs_salvage. No RegionTable
// uses `object` meanwhile.
Task<Status> salvage_region_table(Environment environment, cluster::Membership& membership,
                                  storage::ObjectStore& objects, storage::Object& object);

// Returns true if the root block of `object` shows damage, or an unfinished salvage.
bool needs_salvage(const storage::Object& object);

}  // namespace gyrefs::space
