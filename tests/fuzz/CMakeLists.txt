# Every build compiles the fuzz target. Running it needs Clang's libFuzzer:
#   CC=clang-19 CXX=clang++-19 make SANITIZE=address,undefined,fuzzer-no-link BUILD=build-fuzz
#   cmake --build build-fuzz --target channel_fuzzer
#   build-fuzz/tests/channel_fuzzer -max_total_time=300
add_library(channel_fuzz_target OBJECT channel_fuzzer.cc)
target_link_libraries(channel_fuzz_target ramvol_api)

if(SANITIZE MATCHES "fuzzer-no-link")
  add_executable(channel_fuzzer)
  target_link_libraries(channel_fuzzer channel_fuzz_target)
  target_link_options(channel_fuzzer PRIVATE -fsanitize=fuzzer)
  set_target_properties(channel_fuzzer PROPERTIES
                        RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)
endif()
