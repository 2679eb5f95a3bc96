find_package(nlohmann_json REQUIRED)

ramvol_add_library(job ramvol_api ramvol_mount nlohmann_json::nlohmann_json)
