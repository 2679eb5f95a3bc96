ramvol_add_library(api ramvol_net ramvol_wire)
