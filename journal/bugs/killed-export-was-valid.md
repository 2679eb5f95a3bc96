# `tar` accepted the stream of a killed export

Two independent testers found that `tar -x` exited with 0 after about half of the exports that got SIGTERM, with a part of the files.

**Cause.** GNU tar accepts a stream that ends at or within a header, and the export's buffers ended at headers. Python also accepted the invalid block that ends a failed export.

**Fix.** The export writes multiples of 4 KiB, and [no header starts at one](../design/export-format.md#a-killed-export). A failed one has an extended header before its invalid block.

**Tests.** `test_every_program_rejects_an_export_that_ends_at_a_page`, `test_killed_export_ends_at_a_page` and `test_every_program_rejects_a_failed_export`.

**Cost.** At most four blocks of padding for a member, and one system call for each 4 KiB if the output is a socket.
