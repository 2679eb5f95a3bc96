find_package(CLI11 REQUIRED)

add_executable(transport_probe transport_probe.cc)
target_link_libraries(transport_probe ramvol_net CLI11::CLI11)
set_target_properties(transport_probe PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)
