find_package(nlohmann_json REQUIRED)
pkg_check_modules(fuse3 REQUIRED IMPORTED_TARGET GLOBAL fuse3)
pkg_check_modules(bpf REQUIRED IMPORTED_TARGET GLOBAL libbpf)
add_gyrefs_library(fuse gyrefs_fs absl::flat_hash_map absl::flat_hash_set absl::cleanup absl::strings
                   nlohmann_json::nlohmann_json PkgConfig::bpf PkgConfig::fuse3)

# These include <sys/mount.h>. Before glibc 2.37, that conflicts with <linux/fs.h>, which <linux/io_uring.h> includes.
set_source_files_properties(channel/agent_process.cc channel/mount_point.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
