pkg_check_modules(uring REQUIRED IMPORTED_TARGET GLOBAL liburing)
pkg_check_modules(sodium REQUIRED IMPORTED_TARGET GLOBAL libsodium)
add_gyrefs_library(runtime gyrefs_base absl::cleanup PkgConfig::sodium PkgConfig::uring Threads::Threads)
