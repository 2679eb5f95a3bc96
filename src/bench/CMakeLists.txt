find_package(nlohmann_json REQUIRED)

ramvol_add_library(bench ramvol_api nlohmann_json::nlohmann_json)

# -O2 does not vectorize the loops that fill and check the data.
set_source_files_properties(block_pattern.cc PROPERTIES COMPILE_OPTIONS -O3)
