# `fstat` returned a size that the writer's kernel lacked

Found by an independent, model-run test with real tools. Beside an append, mapped stores below the size from `fstat` were lost despite `fsync`, and reads got a
false end of file or `SIGBUS`.

The kernel raises its own size only at the end of a `write`, which can be several requests. `stat` returns the values of the mount's reply, even if the kernel
discards that reply. Reads and write-backs still end at the kernel's size.

While an extension may be in progress, a probe now reads the kernel's size with `AT_STATX_DONT_SYNC`, and the reply carries the smaller one
(`mount/kernel_workarounds/size_limiter.cc`). The extending thread's own next request ends that state, so a single thread never pays for a probe.

Tests: `test_every_byte_below_the_size_is_readable_beside_an_append` and `test_store_below_the_size_is_saved_beside_an_append`.
