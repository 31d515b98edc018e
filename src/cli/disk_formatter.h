#pragma once

#include <optional>

#include "base/config.h"
#include "base/result.h"

namespace gyrefs::cli {

// Formats the disk of one block server, or of all, and creates missing disk files. Checks every disk before
// it writes to any, and refuses one that holds data unless `overwrite` is set. Always refuses a disk for
// metadata while the cluster runs. After a failure, it removes the files that it created.
Status format_disks(const Config& config, std::optional<DiskId> only_disk_id, bool overwrite);

}  // namespace gyrefs::cli
