ramvol_add_library(segment ramvol_wire absl::function_ref)
