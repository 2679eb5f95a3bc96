# An NBD export is killed when its device fills their memory cgroup (open)

**Found by** an independent, model-run test of the connectors.

**Symptom.** On Linux 6.12, `ramvol nbd` and a `dd` to the kernel's NBD device shared a cgroup of 96 MiB. The OOM killer ended the export, and `dd` got `EIO` or hung. No write was falsely acknowledged.
It did not occur with the export outside the cgroup. The test below also fails on Linux 6.1.

**Cause.** The device's dirty pages fill the cgroup, and the export needs memory to save them.

**Failed attempt.** The export got the [mount's reserve](../design/memory-cgroups.md): 20 MiB of populated heap, populated rings and `PR_SET_IO_FLUSHER`. In its one run it was killed again, in an allocation by the kernel,
which charges a Unix socket's buffers to the sender. No reserve covers those.

**Second attempt.** The test set `strict_limit` and a `max_bytes` of 12 MiB on the device before `dd` started. In one run on Linux 6.12 the export then survived, but 160 MiB took about 140 s on a busy host.
The export cannot do that itself. It could find the device by the peer's pid, but only once the client has started it, which can be after the first writes. The limit also needs root, and would outlast a killed export and slow the device's next user.

**Third attempt.** The export got an `oom_score_adj` of -1000. It survived, but the OOM killer ended `dd` instead, in one run each on Linux 6.1 and 6.12. So the job fails all the same, and the export stays killable.

**Test.** `tests/system/test_guest_nbd_cgroup.py`, in a guest, expected to fail.
