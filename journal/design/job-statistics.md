# Statistics and stalls of a job

This feature was removed before its release. The Git history has its code and documentation.

## The problem

A paused leader doubled a job's time, and neither the job nor the status page showed it.

## Where a stall is measured

| Option | Why not, or why |
|---|---|
| The FUSE requests that wait | A staged output has none, and asking its directory for its activity would gate every `open`. A cache's writes never wait. It also cannot tell the cluster from a busy CPU |
| A timer that polls `Channel::get_stall_time()` | It wakes an idle mount, and misses the layers and the node cache |
| A wrapper around the attachment | One more allocation for each request, and a new virtual method with a default would silently bypass the attachment |
| **The callbacks of `Session`** | Two reads of the clock for each request. Only a layer's read gets another closure |

The requests to the root and the attach are timed by the job, because they precede the session.

## What counts

A request's own latency would count a long queue that moves, and would count one pause once for each request. So the time since the last answer of the same kind counts, and overlapping intervals are merged.
The threshold is `kStallTime`, at which a channel begins to probe. The wait is capped by the client's running time, so a paused `ramvol` does not blame the cluster.
Reads, layer reads and writes are separate kinds, because answers from a layer would otherwise hide a silent leader. One silent layer among answering ones is still undercounted.

A paused leader gave `stall_seconds` of 1.12 in a job of 1.1 s. The warning starts at 0.5 s, which is between a daemon's restart and an election, and at 1% of the job, so that a long job does not warn of noise.

In a `perf` profile of a default mount under 40,000 writes of 4 KiB, each a round trip, the meter's two functions had 0.02% of the mount's samples. All of the process's reads of the clock had 1.1%,
which bounds the two that the meter adds. That was one run on a loaded machine, and no comparison of wall times.

## Hit rates

The root leader counts the clones of caches in memory. A count in the tenant's record would survive a failover, but would add a write to each job's start. Prometheus treats the failover as a counter's reset.
The monitor keeps a minute of its polls for the page, so the nodes and the root do no more work.

Screenshots in Chromium at 1280 and 390 pixels, of an empty and a degraded cluster, showed three faults: long keys widened the narrow page, the summary repeated the table of the largest keys, and the empty tiles had dangling text.

## The warning and the result file disagreed

CI failed once because the printed warning said "of the job's 2.4s" and the result file "2.5s". Each report read the clock, and the two are some milliseconds apart, or any time if stderr blocks.
`unmount_all()` now fixes the job's time once. `test_result_file_has_the_printed_warning_although_stderr_blocks` blocks stderr for 0.3 s, and failed without that.
