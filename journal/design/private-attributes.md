# A private mount's attribute cache without a clock

## Problem

The rules for a file's attribute timeout assumed that a thread applies a reply within 100 ms or 1 s. An independent tester broke one of them with a pause of the daemons: [`link` failed](../bugs/link-failed-after-delayed-unlink.md).
The others only reopened a race of nanoseconds, in which `stat` reads the kernel's fields after `fuse_change_attributes_common` has cleared `inval_mask`, and before it has stored the times.
That race was also open by design, for the reply to a `chmod` after a write. With an append in place of a truncation, 3 of 6 runs of 12,000 rounds hit it.

The statements about the kernel are from `fs/fuse` of 6.12.124. Only an applied reply writes `i_time`, so nothing else ends a timeout.

## Options for files

| Option | Verdict |
|---|---|
| Longer bounds | Still wrong for a paused thread |
| No timeout for any file that the job has changed | Right, but each later `open`, `fstat` and read of the end sends a request, also for headers that a build reads thousands of times. Not built |
| Short timeouts, and a `FUSE_SETATTR` waits for their end | Needs only the clock, but `cp -p` over a file would sleep. Not built |
| Fail the change with `ESTALE`, so that the caller's retry applies a reply | The kernel retries only once, and 0.4.0 showed that error to programs. Not built |
| **A probe ends the timeout at a writable `open`, and three queries of one thread earn a new one** | Chosen. 0 of 12 runs of 12,000 rounds returned an old time |

Two queries are not enough. The first may have read `attr_version` before the change, so the kernel may have discarded its reply.

The timeout of one tick in the reply to `FUSE_CREATE` is gone too. It saved the query of the creator's permission check, but `tar` sets a file's times within that tick.

## Cost

`bench/jobs.py --round-trip-us 0 --no-clean-up --trace` in an empty cache, three alternating runs on a loaded machine, before the probe was added. The counts varied by under 1%. The times overlap, and show nothing.

| | `cxx` | `node` | `python` |
|---|---|---|---|
| Requests before | 45,300 | 62,100 | 55,700 |
| Requests now | 51,700 | 66,900 | 67,800 |
| Seconds before | 5.0-6.5 | 4.0-5.0 | 5.5-10.2 |
| Seconds now | 5.1-5.5 | 4.5-6.6 | 5.8-6.6 |

The probe adds three requests to the first writable `open` of a file that has a timeout. Files that the job only reads cost what they did.

## What stays open

- **Directories.** The same cure needs a reply without a timeout before each change of a directory. The private directory cannot reach one, because a lookup moves a directory's entry, and `open_by_handle_at` needs root.
  The only complete fix is to cache no directory, which costs a request for each component of each path. [A weaker form](../bugs/late-reply-restored-directory-times.md#the-window-of-nanoseconds-remains) added 35 to 85% to the requests.
  Three processes that polled a directory got no old answer in 144,000 changes.
- **The change time** after a rename, an unlink or a change of an extended attribute. Those callers can hold the root directory's lock, which a probe needs while no file is open for writing. The kernel discards all replies instead, so only a later `FUSE_SETATTR` or `FUSE_LINK` has the race.
