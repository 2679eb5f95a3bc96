# Settings of a build with -DCMAKE_UNITY_BUILD=ON, which the Makefile selects. Each target is one
# translation unit, so it parses headers and instantiates templates once. That saves half of a
# build from scratch, and makes a build after one change slower. See journal/measurements/test-duration.md.

# The daemon links only parts of the first three, and must start quickly. The handlers of the writable
# and the read-only mount have the same names.
set_target_properties(ramvol_base ramvol_os ramvol_anchor ramvol_mount PROPERTIES UNITY_BUILD OFF)
# <linux/tcp.h> conflicts with <netinet/tcp.h>. The C API is in two targets that are linked together.
set_source_files_properties(src/net/tcp_counters.cc src/api/c_api.cc DIRECTORY src/net src/api
                            PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)

# Optimizing the bodies of tests takes longer than it saves. The libraries that they test keep -O2.
get_directory_property(unit_tests DIRECTORY tests/unit BUILDSYSTEM_TARGETS)
foreach(target ${unit_tests} sim_test history_checker_test image_test library_cpp_test)
  target_compile_options(${target} PRIVATE -O1)
endforeach()
