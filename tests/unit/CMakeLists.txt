foreach(name base runtime fuse cli)
  add_gyrefs_test(${name} gyrefs_${name})
endforeach()
foreach(name rpc block storage cluster space token)
  add_gyrefs_test(${name} switchable_${name})
endforeach()
add_gyrefs_test(fs gyrefs_simulation)

foreach(name cluster space token)
  if(TARGET ${name}_test)
    target_link_libraries(${name}_test PRIVATE gyrefs_fixtures)
  endif()
endforeach()

# DirectoryTracker is tested on simulated nodes, which need the switchable copy of the file system library.
foreach(name channel/child_process channel/conversions channel/kernel_agent entries/directory_tracker node_table)
  target_sources(fs_test PRIVATE ${PROJECT_SOURCE_DIR}/src/fuse/${name}.cc)
endforeach()
