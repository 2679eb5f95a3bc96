add_executable(ramvol-api-driver api_driver.cc)
target_link_libraries(ramvol-api-driver ramvol_api)
set_target_properties(ramvol-api-driver PROPERTIES
                      RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)

add_library(stopped_clock MODULE stopped_clock.cc)
add_library(missing_x25519 MODULE missing_x25519.cc)
set_target_properties(stopped_clock missing_x25519 PROPERTIES
                      LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)
