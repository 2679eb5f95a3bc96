ramvol_add_library(api ramvol_net ramvol_root $<TARGET_NAME_IF_EXISTS:ramvol_client>)
