find_package(GTest REQUIRED)

# tests/unit/<component>/*.cc becomes the program <component>_test, linked with ramvol_<component>.
file(GLOB directories CONFIGURE_DEPENDS LIST_DIRECTORIES true *)
foreach(directory ${directories})
  if(IS_DIRECTORY ${directory})
    cmake_path(GET directory FILENAME component)
    file(GLOB sources CONFIGURE_DEPENDS ${directory}/*.cc)
    add_executable(${component}_test ${sources})
    target_include_directories(${component}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
    target_link_libraries(${component}_test ramvol_${component} GTest::gmock GTest::gtest_main)
    set_target_properties(${component}_test PROPERTIES
                          RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)
    add_test(NAME ${component}_test COMMAND ${component}_test)
  endif()
endforeach()
target_sources(archive_test PRIVATE fs/memory_volume.cc)
