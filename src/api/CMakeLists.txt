ramvol_add_library(api ramvol_net ramvol_root_client ramvol_client)

# libramvol.so. The C API refers to every public symbol, so the linker takes all of them.
set(version_script ${CMAKE_CURRENT_SOURCE_DIR}/libramvol.map)
add_library(ramvol_shared SHARED c_api.cc)
target_link_libraries(ramvol_shared PRIVATE ramvol_api)
target_link_options(ramvol_shared PRIVATE LINKER:--version-script=${version_script}
                    LINKER:--as-needed)
set_target_properties(ramvol_shared PROPERTIES OUTPUT_NAME ramvol VERSION ${PROJECT_VERSION}
                      SOVERSION ${PROJECT_VERSION_MAJOR} LINK_DEPENDS ${version_script})
