find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)

ramvol_add_library(cli
  ramvol_anchor
  ramvol_base
  ramvol_api
  ramvol_bench
  ramvol_block
  ramvol_mount
  ramvol_root
  ramvol_scenario
  CLI11::CLI11
  nlohmann_json::nlohmann_json)

add_executable(ramvol main.cc)
target_link_libraries(ramvol ramvol_cli)
add_dependencies(ramvol ramvol-monitor ramvol_nbd_plugin)

# nbdkit is not instrumented, so it must load the sanitizer's runtime before the plugin.
if(SANITIZE MATCHES "(address|thread)" AND CMAKE_CXX_COMPILER_ID STREQUAL GNU)
  string(SUBSTRING ${CMAKE_MATCH_1} 0 1 initial)
  execute_process(COMMAND ${CMAKE_CXX_COMPILER} -print-file-name=lib${initial}san.so
                  OUTPUT_VARIABLE runtime OUTPUT_STRIP_TRAILING_WHITESPACE)
  # The runtime needs the C++ library in order to intercept exceptions.
  set_source_files_properties(nbd_command.cc PROPERTIES COMPILE_DEFINITIONS
                              RAMVOL_SANITIZER_RUNTIME="${runtime}:libstdc++.so.6")
endif()
