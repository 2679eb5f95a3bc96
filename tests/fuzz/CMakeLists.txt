# Every build compiles the fuzz targets. Linking them needs Clang's libFuzzer: see `make fuzz`.
find_package(GTest REQUIRED)

add_custom_target(fuzzers)
include_directories(${PROJECT_SOURCE_DIR}/tests)

add_library(fuzz_entry OBJECT fuzz_entry.cc)
target_link_libraries(fuzz_entry ramvol_base)

# Builds <name>_fuzzer.cc with the libraries that follow the name.
function(ramvol_add_fuzzer name)
  if(SANITIZE MATCHES "fuzzer-no-link")
    add_executable(${name}_fuzzer ${name}_fuzzer.cc)
    target_link_options(${name}_fuzzer PRIVATE -fsanitize=fuzzer)
    set_target_properties(${name}_fuzzer PROPERTIES
                          RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)
  else()
    add_library(${name}_fuzzer OBJECT ${name}_fuzzer.cc)
  endif()
  target_link_libraries(${name}_fuzzer fuzz_entry ${ARGN})
  add_dependencies(fuzzers ${name}_fuzzer)
endfunction()

ramvol_add_fuzzer(protocol ramvol_api)
ramvol_add_fuzzer(credential ramvol_api ramvol_node_agent)
ramvol_add_fuzzer(data_plane ramvol_sim)
ramvol_add_fuzzer(index ramvol_fs GTest::gtest)
ramvol_add_fuzzer(journal ramvol_fs GTest::gtest)
ramvol_add_fuzzer(node_cache ramvol_sim)
ramvol_add_fuzzer(notice ramvol_sim GTest::gtest)
ramvol_add_fuzzer(rings ramvol_net)
ramvol_add_fuzzer(segment ramvol_daemon)
ramvol_add_fuzzer(tar ramvol_archive GTest::gtest)
ramvol_add_fuzzer(wire ramvol_wire)
target_sources(tar_fuzzer PRIVATE ../unit/fs/memory_volume.cc)
target_sources(index_fuzzer PRIVATE ../unit/fs/memory_volume.cc)
target_sources(journal_fuzzer PRIVATE ../unit/fs/memory_volume.cc)
