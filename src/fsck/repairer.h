#pragma once

#include "fs/node_instance.h"
#include "fsck/findings.h"

namespace gyrefs::fsck {

// Alternates checks and repairs until a check finds nothing that can be repaired, and returns its report.
Task<Result<FsckReport>> run_repair(fs::NodeInstance& node, const RepairLog& log);

}  // namespace gyrefs::fsck
