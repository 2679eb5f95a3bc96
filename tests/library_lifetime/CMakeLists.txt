# Has its own main(), because its cases end with the exit of the process.
add_executable(library_lifetime_test lifetime_test.cc)
target_link_libraries(library_lifetime_test ramvol_shared)
set_target_properties(library_lifetime_test PROPERTIES
                      RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)
