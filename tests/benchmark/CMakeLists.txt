add_executable(rpc_benchmark rpc_benchmark.cc)
target_include_directories(rpc_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(rpc_benchmark PRIVATE gyrefs_rpc)

add_executable(metanode_benchmark metanode_benchmark.cc)
target_link_libraries(metanode_benchmark PRIVATE gyrefs_cli)

add_executable(space_benchmark space_benchmark.cc)
target_link_libraries(space_benchmark PRIVATE gyrefs_cli)

add_library(turn_timer MODULE turn_timer.cc)
set_target_properties(turn_timer PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
