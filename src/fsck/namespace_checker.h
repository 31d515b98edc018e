#pragma once

#include "fsck/findings.h"

namespace gyrefs::fsck {

// Checks the link counts, entry types, parents and reachability of Findings::inodes, and finds their paths.
void check_namespace(Findings& findings);

}  // namespace gyrefs::fsck
