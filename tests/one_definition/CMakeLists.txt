# The linker silently merges two classes, inline functions or constants that have the same name, and
# takes a function from only one of two static libraries. This program fails to build instead: it
# includes every header and links every object.
file(GLOB_RECURSE headers CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/*.h
     ${PROJECT_SOURCE_DIR}/include/*/*.h)
list(TRANSFORM headers REPLACE ".+" "#include \"\\0\"\n")
string(JOIN "" includes ${headers})
file(CONFIGURE OUTPUT all_headers.cc CONTENT "${includes}\nint main() {}\n")

add_executable(one_definition_check ${CMAKE_CURRENT_BINARY_DIR}/all_headers.cc)
set_target_properties(one_definition_check PROPERTIES
                      RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)
get_property(libraries GLOBAL PROPERTY ramvol_libraries)
foreach(library ${libraries})
  target_link_libraries(one_definition_check
                        "$<FILTER:$<TARGET_OBJECTS:${library}>,EXCLUDE,[.]gch$>" ${library})
endforeach()
