pkg_check_modules(fuse3 REQUIRED IMPORTED_TARGET fuse3)

ramvol_add_library(fuse ramvol_net PkgConfig::fuse3)
target_compile_definitions(ramvol_fuse PUBLIC FUSE_USE_VERSION=314)
