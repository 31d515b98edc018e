add_gyrefs_library(base absl::statusor absl::btree absl::flat_hash_map absl::strings absl::time Boost::headers PkgConfig::isal spdlog::spdlog)
target_compile_definitions(gyrefs_base PRIVATE GYREFS_VERSION="${PROJECT_VERSION}")

# The sanitizers bring their own allocators.
if(NOT GYREFS_SANITIZERS)
  pkg_check_modules(jemalloc REQUIRED IMPORTED_TARGET GLOBAL jemalloc)
  target_link_libraries(gyrefs_base PUBLIC PkgConfig::jemalloc)
endif()
