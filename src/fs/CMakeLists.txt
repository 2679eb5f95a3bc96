ramvol_add_library(fs ramvol_wire absl::btree absl::flat_hash_set absl::inlined_vector
                   absl::node_hash_map)
