find_package(GTest REQUIRED)
pkg_check_modules(libnbd REQUIRED IMPORTED_TARGET libnbd)

add_library(ramvol_history STATIC
            checker/availability.cc checker/checks.cc checker/committed_view.cc checker/fencing.cc
            checker/history.cc checker/linearizability.cc checker/write_order.cc
            format/history_file.cc recorder/slot_content.cc)
target_include_directories(ramvol_history PUBLIC .)
target_link_libraries(ramvol_history PUBLIC ramvol_base)

add_executable(ramvol-check-history checker/main.cc)
target_link_libraries(ramvol-check-history ramvol_history)

add_executable(ramvol-record-history recorder/main.cc recorder/load_generator.cc
               recorder/acknowledgement.cc recorder/api_target.cc recorder/file_access.cc
               recorder/mount_target.cc recorder/nbd_target.cc recorder/shared_pages.cc
               recorder/volume_filler.cc)
target_link_libraries(ramvol-record-history ramvol_history ramvol_api PkgConfig::libnbd)

add_executable(history_checker_test checker_test.cc prefix_rule_test.cc)
target_link_libraries(history_checker_test ramvol_history GTest::gmock GTest::gtest_main)
add_test(NAME history_checker_test COMMAND history_checker_test)

set_target_properties(ramvol-check-history ramvol-record-history history_checker_test PROPERTIES
                      RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)
