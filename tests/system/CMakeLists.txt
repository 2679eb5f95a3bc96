add_executable(ramvol-api-driver api_driver.cc)
target_link_libraries(ramvol-api-driver ramvol_api)
set_target_properties(ramvol-api-driver PROPERTIES
                      RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)

add_library(stopped_clock MODULE stopped_clock.cc)
set_target_properties(stopped_clock PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)
