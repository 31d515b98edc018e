cmake_minimum_required(VERSION 3.25)
project(gyrefs VERSION 0.6.0 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})

set(GYREFS_SANITIZERS "" CACHE STRING "Value of -fsanitize=, or empty")
if(GYREFS_SANITIZERS)
  add_compile_options(-O1 -fsanitize=${GYREFS_SANITIZERS} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${GYREFS_SANITIZERS})
endif()

find_package(absl REQUIRED)
find_package(Boost 1.81 REQUIRED)
find_package(PkgConfig REQUIRED)
find_package(Protobuf REQUIRED)
find_package(spdlog REQUIRED)
find_package(Threads REQUIRED)
pkg_check_modules(isal REQUIRED IMPORTED_TARGET GLOBAL libisal)

include(cmake/targets.cmake)
add_subdirectory(proto)

# Each library depends only on those before it.
foreach(directory base runtime rpc block storage cluster space token fs manager fsck fuse bench cli)
  add_subdirectory(src/${directory})
endforeach()
add_subdirectory(bench)
add_subdirectory(packaging)

include(CTest)
if(BUILD_TESTING)
  find_package(GTest REQUIRED)
  add_subdirectory(tests)
endif()
