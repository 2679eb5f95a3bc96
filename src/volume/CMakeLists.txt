ramvol_add_library(volume ramvol_raft absl::btree)
