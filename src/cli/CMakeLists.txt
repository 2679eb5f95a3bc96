find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)

ramvol_add_library(cli
  ramvol_anchor
  ramvol_base
  ramvol_api
  ramvol_block
  ramvol_job
  ramvol_nbd
  ramvol_root_client
  CLI11::CLI11
  nlohmann_json::nlohmann_json)

add_executable(ramvol main.cc)
target_link_libraries(ramvol ramvol_cli)
# The dynamic linker searches the libraries in this order, and these three define most symbols. With
# -z now, the forked helpers of a job bind none again. See journal/measurements/job-fixed-cost.md.
target_link_options(ramvol PRIVATE LINKER:-z,now
                    LINKER:--push-state,--no-as-needed,-lcrypto,-lstdc++,-lc,--pop-state)

add_executable(ramvol-monitor monitor_main.cc)
target_link_libraries(ramvol-monitor ramvol_monitor ramvol_cli)
add_executable(ramvol-archive archive_main.cc)
target_link_libraries(ramvol-archive ramvol_archive ramvol_cli)
set_target_properties(ramvol-monitor ramvol-archive PROPERTIES
                      RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/lib/ramvol)
add_dependencies(ramvol ramvol-archive ramvol-bench ramvol-monitor)
