pkg_check_modules(uring REQUIRED IMPORTED_TARGET GLOBAL liburing)
add_gyrefs_library(runtime gyrefs_base absl::cleanup PkgConfig::uring Threads::Threads)
