pkg_check_modules(fuse3 REQUIRED IMPORTED_TARGET fuse3)

ramvol_add_library(mount ramvol_anchor ramvol_fs ramvol_net PkgConfig::fuse3 Threads::Threads)
target_compile_definitions(ramvol_mount PUBLIC FUSE_USE_VERSION=314)
