#pragma once

#include "storage/object_store.h"

namespace gyrefs::space {

// Makes a damaged region table loadable. It keeps the records and live ranges that are readable and
// well-formed, and erases all other entries, so that RegionTable::open builds the indexes again. An
// interrupted call leaves the table marked, see needs_salvage. No RegionTable uses `object` meanwhile.
Task<Status> salvage_region_table(Runtime& runtime, size_t disk_count, storage::ObjectStore& objects,
                                  storage::Object& object);

// Returns true if the root block of `object` shows damage, or an unfinished salvage.
bool needs_salvage(const storage::Object& object);

}  // namespace gyrefs::space
