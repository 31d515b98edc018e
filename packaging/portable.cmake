# The settings of the packages of scripts/package, which carry their libraries in /usr/lib/gyrefs.
set_target_properties(gyrefs PROPERTIES BUILD_RPATH ${GYREFS_BUNDLE_PREFIX}/lib INSTALL_RPATH "$ORIGIN/../lib/gyrefs")
install(RUNTIME_DEPENDENCY_SET gyrefs_libraries DESTINATION lib/gyrefs
        PRE_EXCLUDE_REGEXES "^ld-linux" "^lib(c|dl|elf|m|pthread|rt|z)\\.so")
# CPACK_STRIP_FILES does not apply to those.
install(CODE [[
  file(GLOB libraries "$ENV{DESTDIR}${CMAKE_INSTALL_PREFIX}/lib/gyrefs/*")
  execute_process(COMMAND strip --strip-unneeded ${libraries} COMMAND_ERROR_IS_FATAL ANY)
]])
install(DIRECTORY ${GYREFS_BUNDLE_PREFIX}/share/licenses/ DESTINATION ${CMAKE_INSTALL_DOCDIR}/licenses)
install(FILES third-party.md DESTINATION ${CMAKE_INSTALL_DOCDIR}/licenses RENAME README.md)

set(CPACK_GENERATOR DEB RPM)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "fuse3, libc6 (>= 2.28), libelf1, zlib1g")
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS OFF)

set(CPACK_RPM_FILE_NAME RPM-DEFAULT)
set(CPACK_RPM_PACKAGE_DESCRIPTION ${CPACK_PACKAGE_DESCRIPTION})
set(CPACK_RPM_PACKAGE_RELOCATABLE OFF)
set(CPACK_PACKAGE_RELOCATABLE OFF)
# The bundled libraries must not satisfy the dependencies of other packages.
set(CPACK_RPM_PACKAGE_AUTOREQPROV no)
set(CPACK_RPM_PACKAGE_REQUIRES "fuse3, libc.so.6(GLIBC_2.28)(64bit), libelf.so.1()(64bit), libz.so.1()(64bit)")
set(CPACK_RPM_POST_INSTALL_SCRIPT_FILE ${CMAKE_CURRENT_SOURCE_DIR}/reload-systemd.sh)
set(CPACK_RPM_PRE_UNINSTALL_SCRIPT_FILE ${CMAKE_CURRENT_SOURCE_DIR}/clear-mount-points.sh)
set(CPACK_RPM_POST_UNINSTALL_SCRIPT_FILE ${CMAKE_CURRENT_SOURCE_DIR}/reload-systemd.sh)
# Other packages own these directories, with other modes.
set(CPACK_RPM_EXCLUDE_FROM_AUTO_FILELIST_ADDITION /usr/lib/sysctl.d /usr/lib/systemd /usr/lib/systemd/system
                                                  /usr/sbin /usr/share/man /usr/share/man/man8)
# The build id links would conflict with those of other copies of the libraries.
set(CPACK_RPM_SPEC_MORE_DEFINE "%define _build_id_links none")
