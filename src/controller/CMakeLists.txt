ramvol_add_library(controller ramvol_auth ramvol_control absl::btree)
