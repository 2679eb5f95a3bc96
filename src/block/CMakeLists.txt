ramvol_add_library(block ramvol_api)
