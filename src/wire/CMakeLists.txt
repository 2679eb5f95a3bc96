ramvol_add_library(wire ramvol_base absl::inlined_vector)
