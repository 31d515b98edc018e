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

# entries/fake_*.cc replace the sources that start, search or signal processes or threads, or that use local files.
add_gyrefs_test(entries gyrefs_simulation absl::flat_hash_map)
set(patterns cache/invalidation_budget.cc cache/kernel_cache*.cc cache/page_cache_tracker.cc caller/*.cc
             channel/conversions.cc channel/device.cc channel/kernel_features.cc entries/*.cc
             lock_holders/*_table.cc lock_holders/lost_lock_monitor.cc node_table.cc open_file_table.cc
             supervisor/shared_state.cc)
list(TRANSFORM patterns PREPEND ${PROJECT_SOURCE_DIR}/src/fuse/)
file(GLOB entry_sources CONFIGURE_DEPENDS ${patterns})
list(FILTER entry_sources EXCLUDE REGEX "/mount_namespaces\\.cc$")
target_sources(entries_test PRIVATE fs/file_system_fixture.cc ${entry_sources})
