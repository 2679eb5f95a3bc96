# A caller that waited for the volume could not be killed

**Found by** reading. After the mount has read a request, the kernel waits for its reply even after SIGKILL, and the mount ignored `FUSE_INTERRUPT`. During an outage a killed process stayed for up to 8 s.

| Option | Verdict |
|---|---|
| `EINTR` for each interrupt | Any signal causes one, such as `SIGCHLD`, and programs do not retry `stat` |
| An error for a change | The change is in the tree already, so the kernel's names and size would differ from it |
| Read the exit signal from `/proc/PID/stat` | That waits for the lock of an `execve`, which can be waiting for a `FUSE_FLUSH` |
| Poll `/proc/PID/status` for an interrupted request or a flush that has waited for 1 s. Fail a query, and let a change complete like a deferred one | Chosen (`fuse/interrupted_requests.h`, `fs/writer/waiting_calls.h`) |

The delay keeps the usual order, in which a killed process ends after its last change is acknowledged. A process that exits normally still waits for its `close`.

A reader also fails a waiting open or lookup, and releases the file once the volume answers (`mount/killable_requests.h`). `test_caller_that_is_killed_in_an_open_exits_during_an_outage` shows the open.

Every mount now uses that for its lookups, and a writer releases a refused change like an accepted one. A killed lookup of a file handle had stayed for 7.7 s, and a killed `fallocate` that did not fit stayed until its timeout had failed the mount.
`test_caller_that_is_killed_in_a_lookup_exits_during_an_outage` and the case `refusal` fail without this.

**Limits.** On a writer, an open that waits for a page store, a change that waits for an inherited page, and the repair of a killed write still wait for their timeout. So does a caller outside the mount's PID namespace, whose requests name no thread.

**libfuse.** Version 3.18.3 disables `fuse_session_custom_io` by default. The session needs it to see each reply, and to add two flags to that of `FUSE_INIT`. CMake now refuses that version.

**Tests.** `test_file_interrupted_calls.py`. The five cases that kill the caller fail with 0.3.0.
