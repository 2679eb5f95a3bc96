ramvol_add_library(mount ramvol_fs ramvol_fuse)
