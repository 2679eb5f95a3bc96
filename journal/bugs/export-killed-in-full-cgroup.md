# An NBD export is killed when its device fills their memory cgroup (open)

**Found by** an independent, model-run test of the connectors.

**Symptom.** On Linux 6.12, `ramvol nbd` and a `dd` to the kernel's NBD device shared a cgroup of 96 MiB. The OOM killer ended the export, and `dd` got `EIO` or hung. No write was falsely acknowledged.
It did not occur with the export outside the cgroup. The test below also fails on Linux 6.1.

**Cause.** The device's dirty pages fill the cgroup, and the export needs memory to save them.

**Failed attempt.** The export got the [mount's reserve](../design/memory-cgroups.md): 20 MiB of populated heap, populated rings and `PR_SET_IO_FLUSHER`. In its one run it was killed again, in an allocation by the kernel,
which charges a Unix socket's buffers to the sender. No reserve covers those. Limiting the device's dirty pages was not tried: it needs root, and the export does not know which device uses it.

**Test.** `tests/system/test_guest_nbd_cgroup.py`, in a guest, expected to fail.
