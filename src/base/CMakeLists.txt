pkg_check_modules(toml REQUIRED IMPORTED_TARGET tomlplusplus)

ramvol_add_library(base fmt::fmt spdlog::spdlog PkgConfig::isal absl::flat_hash_map absl::strings
                   absl::int128 PkgConfig::toml)
