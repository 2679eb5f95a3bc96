find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)
pkg_check_modules(grpc REQUIRED IMPORTED_TARGET grpc++)
find_program(grpc_plugin grpc_cpp_plugin REQUIRED)

# Only the driver links gRPC. It must not link ramvol_control, which has the lite protobuf runtime.
add_executable(ramvol-csi driver_main.cc grpc_services.cc mount_process.cc volume_manager.cc)
set(schemas csi.proto plugin_registration.proto)
protobuf_generate(TARGET ramvol-csi PROTOS ${schemas})
protobuf_generate(TARGET ramvol-csi PROTOS ${schemas} LANGUAGE grpc
                  GENERATE_EXTENSIONS .grpc.pb.h .grpc.pb.cc
                  PLUGIN protoc-gen-grpc=${grpc_plugin})
# The sources of the two schemas have the same static names.
set_source_files_properties(${CMAKE_CURRENT_BINARY_DIR}/plugin_registration.pb.cc
                            PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
target_include_directories(ramvol-csi SYSTEM PRIVATE ${PROJECT_BINARY_DIR}/src)
target_link_libraries(ramvol-csi ramvol_base ramvol_os PkgConfig::grpc protobuf::libprotobuf
                      CLI11::CLI11 nlohmann_json::nlohmann_json)

add_library(ramvol_csi_mount STATIC pod_publish_listener.cc volume_attributes.cc)
target_link_libraries(ramvol_csi_mount PUBLIC ramvol_cli)
add_executable(ramvol-csi-mount mount_main.cc)
target_link_libraries(ramvol-csi-mount ramvol_csi_mount)

# It runs in the image of a pod, which may have no library.
add_executable(ramvol-csi-publish publish_main.cc)
target_compile_options(ramvol-csi-publish PRIVATE -fno-sanitize=all)
set_property(TARGET ramvol-csi-publish PROPERTY LINK_OPTIONS -static)  # Replaces the global ones.

set_target_properties(ramvol-csi-mount ramvol-csi-publish PROPERTIES
                      RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/lib/ramvol)
add_dependencies(ramvol-csi ramvol-csi-mount ramvol-csi-publish)
