find_package(CLI11 REQUIRED)

add_custom_target(bench_programs)
foreach(program packet_delay replication_probe valkey_driver)
  add_executable(${program} ${program}.cc)
  target_link_libraries(${program} ramvol_bench CLI11::CLI11)
  set_target_properties(${program} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bench)
  add_dependencies(bench_programs ${program})
endforeach()
