add_gyrefs_library(base absl::statusor absl::btree absl::flat_hash_map absl::strings Boost::headers PkgConfig::isal spdlog::spdlog)
