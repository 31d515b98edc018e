add_gyrefs_library(simulator gyrefs_runtime)
target_include_directories(gyrefs_simulator PUBLIC ${PROJECT_SOURCE_DIR}/tests)
