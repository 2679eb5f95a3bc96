ramvol_add_library(link ramvol_wire)
