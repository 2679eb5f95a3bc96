ramvol_add_library(fs ramvol_wire absl::btree absl::flat_hash_map absl::inlined_vector)
