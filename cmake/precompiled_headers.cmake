# Parsing the headers of other libraries is much of the compile time, so targets share four sets of
# precompiled headers. Targets that share a set need the same flags, including -fPIC or -fPIE.

# Compiles HEADERS for the first of TARGETS, and uses the result for the others.
function(share_precompiled_headers)
  cmake_parse_arguments(PARSE_ARGV 0 argument "" "" "HEADERS;TARGETS")
  list(POP_FRONT argument_TARGETS owner)
  list(REMOVE_ITEM argument_TARGETS ${owner})
  target_precompile_headers(${owner} PRIVATE ${argument_HEADERS})
  foreach(target ${argument_TARGETS})
    target_precompile_headers(${target} REUSE_FROM ${owner})
  endforeach()
endfunction()

set(common_headers
    <algorithm> <chrono> <deque> <filesystem> <functional> <map> <memory> <optional> <random> <set>
    <span> <thread> <vector> <absl/container/flat_hash_map.h> <fmt/format.h> <spdlog/spdlog.h>
    <tl/expected.hpp>)
set(protobuf_headers <absl/container/btree_map.h> <google/protobuf/generated_message_util.h>
    <google/protobuf/extension_set.h>)

get_property(libraries GLOBAL PROPERTY ramvol_libraries)
list(REMOVE_ITEM libraries ramvol_cli ramvol_root)
share_precompiled_headers(TARGETS ramvol_base ${libraries} ramvol_history HEADERS ${common_headers})
share_precompiled_headers(TARGETS ramvol_root ramvol_sim
                          HEADERS ${common_headers} ${protobuf_headers})
share_precompiled_headers(TARGETS ramvol_cli HEADERS ${common_headers} ${protobuf_headers}
                          <CLI/CLI.hpp> <nlohmann/json.hpp>)

get_directory_property(unit_tests DIRECTORY tests/unit BUILDSYSTEM_TARGETS)
set(test_programs ${unit_tests} sim_test history_checker_test)
share_precompiled_headers(TARGETS base_test ${test_programs}
                          HEADERS ${common_headers} <gmock/gmock.h>)
# Optimizing the bodies of tests takes longer than it saves. The libraries that they test keep -O2.
foreach(target ${test_programs})
  target_compile_options(${target} PRIVATE -O1)
endforeach()
