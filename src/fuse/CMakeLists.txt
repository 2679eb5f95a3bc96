# FuseSession needs fuse_session_custom_io(), which libfuse 3.18.3 disables by default. No other
# interface shows the replies, or adds flags that the library does not know to that of FUSE_INIT.
pkg_check_modules(fuse3 REQUIRED IMPORTED_TARGET fuse3>=3.14 fuse3<3.18.3)

ramvol_add_library(fuse ramvol_net PkgConfig::fuse3)
target_compile_definitions(ramvol_fuse PUBLIC FUSE_USE_VERSION=314)
