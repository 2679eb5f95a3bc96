# `sync` and `syncfs` could skip mapped stores (partly open)

**Found by** an independent, model-run test of the mount on Linux 7.3.11. After `sync` and SIGKILL of a `fuseblk` mount, 5 of 8 runs had lost stores. `syncfs` lost them only on a congested connection.

**Cause.** FUSE has `SB_I_NO_DATA_INTEGRITY`, so `sync` only wakes the flusher before it sends `FUSE_SYNCFS`. `syncfs` also makes one pass, which `fuse_writepages` skips during congestion.

**Fix.** Before its reply, the mount has a probe write back each mapped file. Like any probe, that can raise inotify events on the file.

**Cost.** An independent, model-run test of the fix found two regressions. The fix stays, since the loss was worse.

- `syncfs` took 11.8 s instead of 0.07 s beside 1,000 open SQLite databases, because the probe read /proc/locks for each file. It now reuses its copy for 10 ms, and the call takes 1.3 s (one run; no test).
  A later test measured 5 s for 2,000 databases, against 0.13 s before the fix. That is open; one read of the table probably outlasts the 10 ms.
- The probe's open refuses or breaks a write lease that is taken during the call, or that /proc omits. That is open: `test_syncfs_breaks_no_write_lease` is expected to fail.

**Still open.** A file with a write lease, which an open would break, and a detached mount, whose probe could wait for the superblock's lock that the caller holds. So is a file that root without `CAP_DAC_OVERRIDE` may not read. Nothing was built for them:
an error would also fail every `syncfs` without congestion, which does save those files.

**Test.** `test_call_saves_stores_on_a_congested_connection`, in a guest. Its case with a lease is expected to fail.
