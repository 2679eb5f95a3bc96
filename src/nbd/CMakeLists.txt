pkg_check_modules(nbdkit REQUIRED IMPORTED_TARGET nbdkit)

add_library(ramvol_nbd_plugin MODULE plugin.cc socket_file.cc)
target_link_libraries(ramvol_nbd_plugin PRIVATE ramvol_block PkgConfig::nbdkit)
target_link_options(ramvol_nbd_plugin PRIVATE -Wl,--exclude-libs,ALL -Wl,--as-needed)
# `ramvol nbd` finds the plugin relative to its own executable, here and when installed.
set_target_properties(ramvol_nbd_plugin PROPERTIES
                      PREFIX "" OUTPUT_NAME nbdkit-ramvol-plugin
                      LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/lib/ramvol)
