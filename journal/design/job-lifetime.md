# The processes, the directory and the exit code of a job

When descendants are signalled is superseded by [the wait for writers](../bugs/incomplete-output-was-sealed.md).

## Descendants

After SIGTERM, `ramvol run` unmounted as soon as its command had exited. A background child then created its files in the
directory beneath the mount point, and succeeded. The same happened after a normal exit. After SIGKILL the dead mount
protected the directory, but only until a retry had removed it; the old job's children then wrote into the retry's volume.

| Option | Why not, or why |
|---|---|
| Signal the process group | `setsid` escapes it, and a terminal needs the command in its foreground group |
| A mount namespace for the job | Needs root or a user namespace, and hides the mount from other processes and from containers |
| A PID namespace or a cgroup | Needs privileges, and changes what the job sees |
| Keep the mount until the last descendant exits | A compiler server would hold the attachment for hours |
| `ramvol run` as the subreaper | Does nothing after its own SIGKILL, and confuses the job's processes with the mount's |
| **A supervisor process as the subreaper** | Works without privileges, and sees its parent's death as the end of a socket |

The supervisor is forked before any connection exists, so it holds no `/dev/fuse` descriptor that would keep a dead mount
blocking. It signals through descriptors of `/proc`, so no reused id is hit. A descendant gets 0.5 s before SIGTERM, because
`command > >(tee log)` finishes just after its shell; a job without descendants waits for nothing.

The supervisor first left the job's process group with `setpgid`. Eleven tests with paused processes then failed by SIGHUP: the command's
parent was now in another group of the same session, so its exit made the kernel treat the group as newly orphaned. `setsid` has no such effect.

## A paused reader

A paused `run` cannot drop its reader's sizes and pages, and the watchdog can be paused with it. So the reader gives the end of its lease to a timerfd that the supervisor shares, and the supervisor kills the job when that expires.
A running reader cancels the timer once it has dropped its state, so an outage of the cluster kills no job. A value in shared memory would have needed a supervisor that wakes regularly.
The kill is not synchronous: it starts 50 ms before the writer stops waiting, and a supervisor that is paused too starts it only when it resumes. An expired timer is never set again, so that job still fails.

**The kill is superseded by a stop.** A pause of 3 s failed jobs that 0.3.0 completed, even on a volume that nobody wrote. The options:

| Option | Result |
|---|---|
| Rely on the watchdog alone | Not built: it cannot correct `FIONREAD`, and can be paused too |
| SIGSTOP, and SIGCONT once the reader has a lease; a kill if the stop is late | Pauses of `run` from 1 to 12 s cost only time, also under `bash -m`. A pause of all processes, as in a frozen container, still failed the job |
| The same, but a late stop fails the job only if the volume's write index has moved | Chosen |
| Fail only if an open file has changed | Not built: the command can close the file before the reader has the journal |

The timer has an interval, so its expiration count shows whether the stop was late. Parents are stopped first and resumed last, so that a shell with job control sees no stopped child.

## Symbolic links

The rule of `fs.protected_symlinks`, to trust a link that root owns, does not help: a checkout or `tar -x` by a runner
that is root creates such links from untrusted input. So root follows only the links directly in `/` and `/var`. The directory is
mounted and unmounted through its descriptor. With the path, a job could rename a parent, put a link in its place, and
have root unmount any other mount; a test shows that with the first release.

## Whose mount is on the directory

The end of the FUSE connection was the only sign of an unmount. After `umount -l` anything that holds the mount delays that, even the
mount's own helper thread, which idles for 100 ms. So `run --async` exited with 0 in 4 of 4 runs of a job that detached its
volume and then wrote to the disk beneath it. `run` now looks for the device number in the mount table when the command has exited.
Watching the table would kill the job sooner, but costs the serving thread a read for every mount on the machine.

libfuse unmounts by path, which removes the topmost mount. An old mount that was detached and then got SIGTERM thus removed the
mount of its retry. The device on top is now compared first. No system call unmounts a covered mount alone, so that one stays, dead.

## Summed errors

Four places reported a refusal for a write that might be applied. The session kept the lapse as its cause although a write in
flight later ended without a verdict. `ramvol run` took the first mount's error. A write of several chunks took the first
chunk's error, and reported `expired` even if another chunk was applied. `combine_results` now states the rule once.

## A signal during the attach

The grant was abandoned in flight, committed, and held the volume for 9.5 s. Sending a release blindly would need the
`writer_term`, which only the reply has. So the wait for another writer is cut into attempts of 0.5 s, and an attempt always runs to its verdict.

## The TTL of a lost volume

The root counts it in memory, from when its current leader finds the volume lost. A stored time would need a new root record, which the
first release drops. A failover of the root only makes the deletion later.
