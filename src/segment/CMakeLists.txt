ramvol_add_library(segment ramvol_wire absl::function_ref)

# The resolver of a multiversioned function runs before ThreadSanitizer has started.
set_source_files_properties(page_copy.cc PROPERTIES COMPILE_OPTIONS -fno-sanitize=thread)
