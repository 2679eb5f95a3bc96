ramvol_add_library(ramvold ramvol_anchor ramvol_node_cache Threads::Threads)

add_executable(ramvold main.cc)
target_link_libraries(ramvold ramvol_ramvold ramvol_daemon ramvol_net)
if(NOT SANITIZE)  # A sanitizer has its own allocator.
  find_package(mimalloc REQUIRED)
  target_link_libraries(ramvold mimalloc)
  target_compile_definitions(ramvold PRIVATE RAMVOL_USES_MIMALLOC)
endif()
