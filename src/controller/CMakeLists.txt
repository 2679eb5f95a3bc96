ramvol_add_library(controller ramvol_control absl::btree)
