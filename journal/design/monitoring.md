# Monitoring: one process for the cluster, and no HTTP in the daemon

**Problem.** One engineer watches 800 nodes, so the cluster needs metrics, alerts and a status page. The
daemon's start is part of every crash's stall, and jobs on its host can reach any port that it opens.

| Option | Result |
|---|---|
| An HTTP thread in each daemon | Not built. It adds five shared libraries to each restart, an unauthenticated parser beside the segment, and 800 scrape targets. And only the root leader knows the volumes' states, so the alerts' series would move between targets. |
| A monitor that asks each node | Not built. 800 TLS connections, and a wake-up of every idle node for each poll. |
| Counters in the heartbeat, and a monitor that asks the root leader | Chosen. Up to about 70 more bytes in a message that is sent anyway, and nothing in the root's log. |
| That monitor inside `ramvol` | Built first. Loading cpp-httplib, zlib and Brotli took `ramvol --version` from 8.6 to 10.9 ms, which every job would pay. |
| That monitor as a program that `ramvol monitor` executes | Chosen. 9.1 ms both with and without it. |

The times are medians of 300 alternating runs, on a shared 32-core VM with a load average of 40 to 50.
From SIGKILL to `serving`, a daemon took 10.6 ms before and 10.4 ms after (40 alternating runs; the
worst were 21.1 and 15.3 ms).

With 800 idle nodes on one machine, the monitor takes 0.7% of a core, and `/metrics` has 13,624 series
in 659 kB.

**The cost.** Without a root leader there are no metrics. That state has its own alert. A daemon that
crashes before it registers never raises `ramvol_node_daemon_starts_total`, so it shows as a node that is
down, not as a crash loop.

**cpp-httplib 0.11** limits neither a header's length nor a request's duration, so the monitor wraps its
stream. A response to `list_nodes` must fit one frame at 2,000 nodes, so the variant with counters leaves
out `daemon_path`.

**The latency histogram** was left out at first, because the leader sees neither the client's queue nor
its retries. But without it nothing shows a slow follower or link before jobs fail.

| Option | Result |
|---|---|
| Two clock reads for each write | Not built. The log entry already has the time of its append. |
| Timing one write of a volume at a time | Not built. It undercounts bursts, and its count would differ from `writes_total`. |
| One clock read at the response, and one more only for a write that waits for the log | Chosen. 34 to 36 ns for the read and the bucket, in a loop of its own with random latencies. |
| One histogram for the cluster | Not built. The sum would fall at each daemon restart, which Prometheus takes for a reset of all of it. |

A node goes from 17 to 29 series; the figures for 800 nodes above predate that. Trailing empty buckets
are not sent, so the heartbeat of a node that never led a write is unchanged. The histogram adds at most
about 90 bytes to a node's summary of at most about 390 (calculated), and 2,000 nodes may take 524 each.

**promtool** comes in Debian's `prometheus` package, whose installation starts a server. So `make test`
only unpacks it.
