# Builds for glibc 2.28, against the libraries that scripts/package has installed in build/package/prefix.
cmake_path(SET GYREFS_BUNDLE_PREFIX NORMALIZE ${CMAKE_CURRENT_LIST_DIR}/../build/package/prefix)
set(target_triple x86_64-conda-linux-gnu)

set(CMAKE_SYSROOT ${GYREFS_BUNDLE_PREFIX}/${target_triple}/sysroot)
set(CMAKE_CXX_COMPILER_TARGET ${target_triple})
set(CMAKE_CXX_COMPILER_EXTERNAL_TOOLCHAIN ${GYREFS_BUNDLE_PREFIX})
set(CMAKE_CXX_STANDARD_INCLUDE_DIRECTORIES ${GYREFS_BUNDLE_PREFIX}/include)
# Debian's libelf refers to a newer glibc, but the package uses that of the host.
set(CMAKE_CXX_STANDARD_LIBRARIES "-L${GYREFS_BUNDLE_PREFIX}/lib -Wl,--allow-shlib-undefined")

set(CMAKE_PREFIX_PATH ${GYREFS_BUNDLE_PREFIX})
set(CMAKE_FIND_USE_CMAKE_SYSTEM_PATH OFF)
set(CMAKE_IGNORE_PREFIX_PATH / /usr /usr/local)
set(ENV{PKG_CONFIG_LIBDIR} ${GYREFS_BUNDLE_PREFIX}/lib/pkgconfig)
set(PKG_CONFIG_ARGN --define-prefix)
