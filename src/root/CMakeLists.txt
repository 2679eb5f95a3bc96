ramvol_add_library(root ramvol_wire protobuf::libprotobuf-lite absl::btree)

# The generated headers are included as "root/<name>.pb.h".
file(GLOB schemas CONFIGURE_DEPENDS *.proto)
target_sources(ramvol_root PRIVATE ${schemas})
protobuf_generate(TARGET ramvol_root PROTOC_OUT_DIR ${CMAKE_CURRENT_BINARY_DIR})
target_include_directories(ramvol_root SYSTEM PUBLIC ${PROJECT_BINARY_DIR}/src)
