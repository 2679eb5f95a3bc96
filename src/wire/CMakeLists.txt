ramvol_add_library(wire ramvol_base)
