ramvol_add_library(bench_cli ramvol_bench ramvol_cli ramvol_scenario)

add_executable(ramvol-bench main.cc)
target_link_libraries(ramvol-bench ramvol_bench_cli)
set_target_properties(ramvol-bench PROPERTIES
                      RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/lib/ramvol)
