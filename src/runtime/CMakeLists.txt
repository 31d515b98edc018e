pkg_check_modules(sodium REQUIRED IMPORTED_TARGET GLOBAL libsodium)
add_gyrefs_library(runtime gyrefs_base absl::cleanup PkgConfig::sodium Threads::Threads)
