# Defines switchable_NAME, a copy of the library gyrefs_NAME in which a guard can be disabled (src/base/guard.h).
set(names rpc block storage cluster space token fs manager fsck)
list(JOIN names "|" name_pattern)
foreach(name ${names})
  # A debug or sanitizer build is never released, so it needs no second copy.
  if(GYREFS_SANITIZERS OR CMAKE_CXX_FLAGS MATCHES -O0)
    target_compile_definitions(gyrefs_${name} PUBLIC GYREFS_SWITCHABLE_GUARDS)
    add_library(switchable_${name} ALIAS gyrefs_${name})
    continue()
  endif()
  get_target_property(sources gyrefs_${name} SOURCES)
  get_target_property(dependencies gyrefs_${name} LINK_LIBRARIES)
  list(TRANSFORM dependencies REPLACE "^gyrefs_(${name_pattern})$" "switchable_\\1")
  add_library(switchable_${name} STATIC ${sources})
  # The linter reads the original.
  set_target_properties(switchable_${name} PROPERTIES EXPORT_COMPILE_COMMANDS OFF)
  target_compile_definitions(switchable_${name} PUBLIC GYREFS_SWITCHABLE_GUARDS)
  target_link_libraries(switchable_${name} PUBLIC ${dependencies})
endforeach()
