foreach(name base runtime rpc block storage cluster space token fuse cli)
  add_gyrefs_test(${name} gyrefs_${name})
endforeach()

foreach(name cluster space token)
  if(TARGET ${name}_test)
    target_link_libraries(${name}_test PRIVATE gyrefs_fixtures)
  endif()
endforeach()
