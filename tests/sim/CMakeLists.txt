file(GLOB sources CONFIGURE_DEPENDS runtime/*.cc check/*.cc cluster/*.cc)
add_library(ramvol_sim STATIC ${sources})
target_include_directories(ramvol_sim PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(ramvol_sim PUBLIC ramvol_wire)
