add_executable(null_fuse null_fuse.cc)
target_link_libraries(null_fuse PRIVATE PkgConfig::fuse3)
