find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(tomlplusplus REQUIRED)
pkg_check_modules(prometheus REQUIRED IMPORTED_TARGET GLOBAL prometheus-cpp-core)
add_gyrefs_library(cli gyrefs_bench gyrefs_fsck gyrefs_fuse gyrefs_manager absl::cleanup CLI11::CLI11
                   nlohmann_json::nlohmann_json PkgConfig::prometheus proto_machine tomlplusplus::tomlplusplus)

add_executable(gyrefs main.cc)
target_link_libraries(gyrefs PRIVATE gyrefs_cli)
install(TARGETS gyrefs RUNTIME_DEPENDENCY_SET gyrefs_libraries)
