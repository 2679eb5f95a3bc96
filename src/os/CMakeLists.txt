ramvol_add_library(os ramvol_base Threads::Threads)
