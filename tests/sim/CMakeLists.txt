find_package(CLI11 REQUIRED)
find_package(GTest REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS runtime/*.cc check/*.cc cluster/*.cc random/*.cc fleet/*.cc)
add_library(ramvol_sim STATIC ${sources})
target_include_directories(ramvol_sim PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(ramvol_sim PUBLIC ramvol_client ramvol_daemon ramvol_fs ramvol_root_client)

add_executable(ramvol-sim main.cc)
target_link_libraries(ramvol-sim ramvol_sim CLI11::CLI11)

add_executable(ramvol-fleet-sim fleet_main.cc)
target_link_libraries(ramvol-fleet-sim ramvol_sim CLI11::CLI11)

file(GLOB sources CONFIGURE_DEPENDS scenarios/*.cc)
add_executable(sim_test ${sources})
target_link_libraries(sim_test ramvol_sim GTest::gmock GTest::gtest_main)
set_target_properties(sim_test ramvol-sim ramvol-fleet-sim PROPERTIES
                      RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)

foreach(shard_index RANGE 15)
  add_test(NAME sim_test_${shard_index} COMMAND sim_test)
  set_tests_properties(sim_test_${shard_index} PROPERTIES
                       ENVIRONMENT "GTEST_TOTAL_SHARDS=16;GTEST_SHARD_INDEX=${shard_index}")
endforeach()
add_test(NAME sim_seeds
         COMMAND ramvol-sim --seed-file ${CMAKE_CURRENT_SOURCE_DIR}/seeds.txt --jobs 8)
set_tests_properties(sim_seeds PROPERTIES PROCESSORS 8)
