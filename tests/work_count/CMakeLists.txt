find_package(GTest REQUIRED)

# These copies call __sanitizer_cov_trace_pc() in each basic block, so a test can count their work.
add_library(counted_reader OBJECT ${PROJECT_SOURCE_DIR}/src/mount/reader/directory_planner.cc
            ${PROJECT_SOURCE_DIR}/src/mount/reader/kernel_view.cc)
target_compile_options(counted_reader PRIVATE -fsanitize-coverage=trace-pc)
target_link_libraries(counted_reader ramvol_mount)
set_target_properties(counted_reader PROPERTIES UNITY_BUILD OFF EXPORT_COMPILE_COMMANDS OFF)

add_executable(work_count_test directory_update_test.cc ../unit/fs/memory_volume.cc)
target_include_directories(work_count_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(work_count_test counted_reader ramvol_mount GTest::gtest_main)
set_target_properties(work_count_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)
add_test(NAME work_count_test COMMAND work_count_test)
