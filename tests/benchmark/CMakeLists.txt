add_executable(rpc_benchmark rpc_benchmark.cc)
target_include_directories(rpc_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(rpc_benchmark PRIVATE gyrefs_rpc)
