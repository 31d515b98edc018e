find_package(nlohmann_json REQUIRED)
add_gyrefs_library(bench gyrefs_base nlohmann_json::nlohmann_json Threads::Threads)
