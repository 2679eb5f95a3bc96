# Intercepting `syncfs` with seccomp: tried, and not adopted

**Problem.** On Debian 12's kernels `syncfs` sends [no request](../bugs/syncfs-and-umount-save-nothing.md) to a FUSE mount, so it acknowledges nothing. `ramvol run` starts its command, so it could
install a filter that returns `SECCOMP_RET_USER_NOTIF` for `sync` and `syncfs`, save the changes, and let the call continue. The condition was that this breaks neither `sudo` nor nested containers.

**Experiment.** A wrapper of 40 lines installed that filter with `SECCOMP_FILTER_FLAG_NEW_LISTENER`, and answered each notification with `SECCOMP_USER_NOTIF_FLAG_CONTINUE`. It saved nothing.
A setuid copy of `id` stood for `sudo`. The first five rows ran on Linux 6.1, 6.12 and 7.3.0, and those with Debian 12's `runc` on 6.1 and 6.12. All kernels gave the same results.

| Case | Result |
|---|---|
| `sync -f` under the wrapper | The wrapper is notified |
| Root installs the filter, and a user runs the setuid program | It gets uid 0 |
| A user installs the filter | `EACCES` |
| A user sets `no_new_privs` and installs it, and then runs the setuid program | **It keeps uid 65534** |
| The wrapper inside the wrapper, as for a nested `ramvol run` | **`EBUSY`**: a process can have one listener |
| `runc` with a profile that only returns errors | The container runs |
| `runc` with a profile that has `SCMP_ACT_NOTIFY` | **"error loading seccomp filter: device or resource busy"**. Without the wrapper it runs |

**Decision.** Without root the filter breaks every setuid program, which includes the `fusermount3` of a nested job. With root it breaks each container that uses notification itself, and a filter cannot be removed.
It would also miss a container that a daemon starts for the job. So no filter is installed. Under `run`, exit code 0 and `fsync` acknowledge the changes on every kernel.

`test_syncfs_waits_without_a_loop_device` is still expected to fail.
