cmake_minimum_required(VERSION 3.25)
project(ramvol VERSION 0.5.0 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_UNITY_BUILD_BATCH_SIZE 0)  # No limit, so that a new file does not regroup the others.
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)
set(CMAKE_LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/lib)
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1 -DNDEBUG")
add_compile_options(-Wall -Wextra -Werror -Wno-missing-field-initializers
                    -fno-semantic-interposition)
add_compile_definitions(RAMVOL_VERSION="${PROJECT_VERSION}")
if(CMAKE_UNITY_BUILD)  # GCC takes the included source files for headers.
  add_compile_options($<$<COMPILE_LANG_AND_ID:CXX,GNU>:-Wno-subobject-linkage>)
endif()

set(SANITIZE "" CACHE STRING "Value for -fsanitize, such as address,undefined or thread")
if(SANITIZE)
  add_compile_options(-fsanitize=${SANITIZE} -fno-sanitize-recover=all -fno-omit-frame-pointer -g)
  # Instrumentation makes GCC's flow analysis report false positives.
  add_compile_options(-Wno-error)
  add_link_options(-fsanitize=${SANITIZE})
endif()

find_package(PkgConfig REQUIRED)
find_package(Threads REQUIRED)
find_package(absl REQUIRED)
find_package(fmt REQUIRED)
find_package(spdlog REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(Protobuf REQUIRED)
pkg_check_modules(isal REQUIRED IMPORTED_TARGET libisal)

# Debian's libspdlog exports the formatting functions of an older fmt, which abort on some invalid
# UTF-8 in the format {:?}. The dynamic linker takes the first definition, so libfmt comes first.
add_link_options(LINKER:--push-state,--no-as-needed,-lfmt,--pop-state)

include_directories(include src)

# Builds every .cc file below the current directory, except *main.cc, as the library ramvol_<name>.
function(ramvol_add_library name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  list(FILTER sources EXCLUDE REGEX "[/_]main\\.cc$")
  add_library(ramvol_${name} STATIC ${sources})
  target_link_libraries(ramvol_${name} PUBLIC ${ARGN})
  set_property(GLOBAL APPEND PROPERTY ramvol_libraries ramvol_${name})
endfunction()

enable_testing()
add_custom_target(programs)  # Everything under src/, without the tests.
add_custom_target(test_programs)  # What `make test` runs: no benchmark, probe or fuzzer.
file(GLOB components CONFIGURE_DEPENDS src/*/CMakeLists.txt tests/*/CMakeLists.txt
     bench/CMakeLists.txt)
foreach(component ${components})
  cmake_path(GET component PARENT_PATH directory)
  add_subdirectory(${directory})
  get_directory_property(targets DIRECTORY ${directory} BUILDSYSTEM_TARGETS)
  list(REMOVE_ITEM targets ramvol-fleet-sim)
  if(directory MATCHES "/src/[^/]+$")
    add_dependencies(programs ${targets})
  elseif(targets AND NOT directory MATCHES "/(bench|tests/fuzz|tests/transport)$")
    add_dependencies(test_programs ${targets})
  endif()
endforeach()
add_subdirectory(packaging)

if(CMAKE_UNITY_BUILD)
  include(cmake/unity_build.cmake)
endif()
