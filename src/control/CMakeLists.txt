ramvol_add_library(control ramvol_wire protobuf::libprotobuf-lite)

# The generated headers are included as "control/<name>.pb.h".
file(GLOB schemas CONFIGURE_DEPENDS *.proto)
target_sources(ramvol_control PRIVATE ${schemas})
protobuf_generate(TARGET ramvol_control PROTOC_OUT_DIR ${CMAKE_CURRENT_BINARY_DIR})
target_include_directories(ramvol_control SYSTEM PUBLIC ${PROJECT_BINARY_DIR}/src)
