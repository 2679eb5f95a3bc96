find_package(CLI11 REQUIRED)

ramvol_add_library(anchor ramvol_os CLI11::CLI11)

add_executable(ramvol-anchor main.cc)
target_link_libraries(ramvol-anchor ramvol_anchor)
