add_executable(null_fuse null_fuse.cc)
target_link_libraries(null_fuse PRIVATE PkgConfig::fuse3)

find_package(CLI11 REQUIRED)
add_executable(stripe_probe stripe_probe.cc)
target_link_libraries(stripe_probe PRIVATE gyrefs_base CLI11::CLI11 Threads::Threads)

add_executable(delay_line delay_line.cc)
target_link_libraries(delay_line PRIVATE gyrefs_base CLI11::CLI11)
