find_package(GTest REQUIRED)

set(image_directory ${CMAKE_BINARY_DIR}/tests/images/versions)
file(GLOB archives CONFIGURE_DEPENDS *.tar.xz)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${archives})
foreach(archive ${archives})
  cmake_path(GET archive STEM LAST_ONLY name)
  file(ARCHIVE_EXTRACT INPUT ${archive} DESTINATION ${image_directory}/${name})
endforeach()

add_executable(image_test file_system_image_test.cc segment_image_test.cc
               ../sim/scenarios/root_scenario.cc ../unit/fs/memory_volume.cc)
target_compile_definitions(image_test PRIVATE RAMVOL_IMAGE_DIRECTORY="${image_directory}")
target_link_libraries(image_test ramvol_sim GTest::gmock GTest::gtest_main)
set_target_properties(image_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)
add_test(NAME image_test COMMAND image_test)
