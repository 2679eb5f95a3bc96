# Programs that use only include/ramvol and libramvol.so. tests/system runs them on a cluster.
find_package(GTest REQUIRED)

add_executable(library_c_test c_test.c)
target_compile_options(library_c_test PRIVATE -std=c99 -pedantic)
target_link_libraries(library_c_test ramvol_shared Threads::Threads)

add_executable(library_cpp_test cpp_test.cc dependent_batch_test.cc)
target_link_libraries(library_cpp_test ramvol_shared GTest::gtest_main)

set_target_properties(library_c_test library_cpp_test PROPERTIES
                      RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)
