ramvol_add_library(nbd ramvol_block)
