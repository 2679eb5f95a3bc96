# find_package(ramvol) defines the target ramvol::ramvol.
if(NOT TARGET ramvol::ramvol)
  get_filename_component(ramvol_prefix "${CMAKE_CURRENT_LIST_DIR}/../../.." REALPATH)
  add_library(ramvol::ramvol SHARED IMPORTED)
  set_target_properties(ramvol::ramvol PROPERTIES
                        IMPORTED_LOCATION "${ramvol_prefix}/lib/libramvol.so"
                        INTERFACE_INCLUDE_DIRECTORIES "${ramvol_prefix}/include"
                        INTERFACE_COMPILE_FEATURES cxx_std_20)
  unset(ramvol_prefix)
endif()
