foreach(name base runtime rpc block storage cluster space token fuse cli)
  add_gyrefs_test(${name} gyrefs_${name})
endforeach()
