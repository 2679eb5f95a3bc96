ramvol_add_library(ramvold ramvol_anchor Threads::Threads)
