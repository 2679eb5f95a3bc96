# Two tests failed on a slow CPU

Both failed once on emulated Linux 6.1, on an overloaded host. Neither depends on that kernel.

## Waiting jobs starved their own writers

`test_writer_that_outlasts_the_timeout_prevents_seal_and_publication` starts 20 jobs, whose commands leave a writer behind. The last job did not start within 30 s. That repeats on an idle host too.

While `run` waited for a writer, its supervisor read `/proc` every 50 ms, to find whether the descendants were idle. Both processes have the nice value -20. With 15 waiting jobs they took 89% of the guest's
CPU, and all processes of normal priority together about 2%. Beside a writer, no sample can end the wait. So `run` now takes none there, and checks every 0.5 s. The test then passed in 53 s.

## A fault gave `EFAULT` after a pause of 2.3 s

`test_expiry_drops_the_pages_behind_a_waiting_fault` passed 60 times in a guest with a whole CPU. It failed in both of two short series once QEMU was stopped for 60 ms in every 80 ms, which makes the guest about 100 times slower than native code.

The first suspect was the reader, which fails a read that blocks its invalidation. Linux 6.1's `filemap_fault` repeats a failed readahead twice, so that needs three failures in a row, and a trace of the replies showed none.
The reads had timed out, as they must after 8 s without a majority. The replicas had been resumed after 2.3 s, but elected a leader only 14 s after they had lost the last one.

At that speed, five idle nodes take most of the CPU. After the pause they and the two mounts opened 357 connections in 13 s, against none before it, and one handshake exceeded its 5 s. So they seem to replace connections
faster than they can complete them. The next section has the fix. Native daemons with 1.5% of a CPU each recovered at once, so it has no test of its own.
`test_fault_fails_during_a_long_outage_and_succeeds_afterwards` covers its effect on a mapping.

## The storm of reconnections, reproduced

The simulator shows it once a handshake costs 0.6 s or more. A link gave up an attempt after 2 s, although the node's kernel had accepted it, and the next attempt queued behind the handshake that was just wasted.
Five nodes with a root, a pause of all three replicas for 4 s, and six seeds. The figures are the seconds from the resumption to a new client's read.

| An accepted attempt waits for | Probes meanwhile | Handshakes of 0.6 s | Of 0.9 s |
|---|---|---|---|
| 2 s, as before | Yes | 5.4 to 13.9 | 19.9 to 47.1 |
| 2 s | No | 4.8 to 9.7 | 14.8 to 23.5 |
| 4 s | Yes | 3.6 to 5.4 | 8.1 to 15.4 |
| 4 s | No | 3.6 to 6.1 | 7.2 to 9.1 |
| **8 s** | **Yes** | 3.6 to 5.4 | 6.3 to 9.1 |

The probes stay, because they find a path that breaks just after the accept. An attempt through a proxy, or one that TCP retransmits, still ends after 2 s. On a saturated link the limit stays at 4 s: with 8 s, attachments expired in `CappedLink.*/2`, probably behind a dropped answer. The table precedes that exception. The test is `SlowCpu.*`. The throttled emulator was not run again.
