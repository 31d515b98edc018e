#pragma once

#include <string>

#include "base/result.h"

namespace gyrefs::fuse {

// Sets or clears FS_IMMUTABLE_FL of `directory`, like chattr(1). With that flag, not even root can create an
// entry in the directory or remove it. A change needs CAP_LINUX_IMMUTABLE. Blocks.
Status set_immutable_flag(const std::string& directory, bool is_immutable);

}  // namespace gyrefs::fuse
