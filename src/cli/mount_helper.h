#pragma once

namespace gyrefs::cli {

// The program name under which mount(8) runs the helper.
constexpr const char* kMountHelperName = "mount.gyrefs";

// Starts `gyrefs mount` in the background and waits until it has mounted. Returns an exit code of mount(8).
int run_mount_helper(int argument_count, char** arguments);

}  // namespace gyrefs::cli
