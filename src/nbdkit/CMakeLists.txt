pkg_check_modules(nbdkit REQUIRED IMPORTED_TARGET nbdkit)

add_library(ramvol_nbd_plugin MODULE plugin.cc)
target_link_libraries(ramvol_nbd_plugin PRIVATE ramvol_nbd PkgConfig::nbdkit)
target_link_options(ramvol_nbd_plugin PRIVATE -Wl,--exclude-libs,ALL -Wl,--as-needed)
set_target_properties(ramvol_nbd_plugin PROPERTIES
                      PREFIX "" OUTPUT_NAME nbdkit-ramvol-plugin
                      LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/lib/ramvol)
