set(GYREFS_WARNINGS -Wall -Wextra -Werror -Wno-missing-designated-field-initializers)

# Defines the library gyrefs_NAME from the sources below the current directory.
# The remaining arguments are its dependencies.
function(add_gyrefs_library name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc *.h)
  list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
  add_library(gyrefs_${name} STATIC ${sources})
  set_target_properties(gyrefs_${name} PROPERTIES LINKER_LANGUAGE CXX)
  target_include_directories(gyrefs_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_compile_options(gyrefs_${name} PUBLIC ${GYREFS_WARNINGS})
  target_link_libraries(gyrefs_${name} PUBLIC ${ARGN})
endfunction()

# Defines the GoogleTest program NAME_test from the sources in the subdirectory NAME. CTest runs it in shards.
# The remaining arguments are its dependencies.
function(add_gyrefs_test name)
  file(GLOB sources CONFIGURE_DEPENDS ${name}/*.cc)
  if(sources)
    add_executable(${name}_test ${sources})
    target_link_libraries(${name}_test PRIVATE ${ARGN} gyrefs_simulator GTest::gmock GTest::gtest_main)
    foreach(shard RANGE 5)
      add_test(NAME ${name}_test.${shard} COMMAND ${name}_test)
      set_tests_properties(${name}_test.${shard} PROPERTIES
                           ENVIRONMENT "GTEST_TOTAL_SHARDS=6;GTEST_SHARD_INDEX=${shard}")
    endforeach()
  endif()
endfunction()
