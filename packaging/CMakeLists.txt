# The Debian package, for `make package`.
set(CPACK_PACKAGING_INSTALL_PREFIX /usr)

install(TARGETS ramvol ramvol-anchor ramvold DESTINATION bin)
install(TARGETS ramvol_shared DESTINATION lib)
install(TARGETS ramvol_nbd_plugin ramvol-archive ramvol-bench ramvol-monitor
        DESTINATION lib/ramvol)
install(DIRECTORY ../include/ramvol DESTINATION include)
install(DIRECTORY ../docs DESTINATION share/doc/ramvol)
install(FILES ../CHANGELOG.md ../README.md DESTINATION share/doc/ramvol)
install(FILES ../LICENSE DESTINATION share/doc/ramvol RENAME copyright)
install(FILES anchor.toml DESTINATION share/doc/ramvol/examples)
install(FILES alerts.yml DESTINATION share/ramvol)
foreach(program ramvol ramvol-anchor)
  install(FILES completion.bash DESTINATION share/bash-completion/completions RENAME ${program})
endforeach()

include(CMakePackageConfigHelpers)
configure_file(ramvol.pc.in ramvol.pc @ONLY)
write_basic_package_version_file(ramvol-config-version.cmake COMPATIBILITY SameMajorVersion)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/ramvol.pc DESTINATION lib/pkgconfig)
install(FILES ramvol-config.cmake ${CMAKE_CURRENT_BINARY_DIR}/ramvol-config-version.cmake
        DESTINATION lib/cmake/ramvol)

install(FILES ramvol.service ramvol-monitor.service DESTINATION lib/systemd/system)
install(DIRECTORY DESTINATION /etc/ramvol)
install(FILES needrestart.conf DESTINATION /etc/needrestart/conf.d RENAME ramvol.conf)
install(FILES apt.conf DESTINATION /etc/apt/apt.conf.d RENAME 50ramvol)

set(CPACK_GENERATOR DEB)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "The ramvol developers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "replicated RAM volumes for build jobs")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION
    "The node programs, the command line, the client library and the NBD plugin.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION admin)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "adduser, fuse3, libexpected-dev, procps")
set(CPACK_DEBIAN_PACKAGE_SUGGESTS nbdkit)
file(GLOB CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA debian/*)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
include(CPack)
