find_package(LibArchive REQUIRED)

ramvol_add_library(archive ramvol_fs LibArchive::LibArchive)
