find_package(nlohmann_json REQUIRED)

ramvol_add_library(backup ramvol_api nlohmann_json::nlohmann_json)
