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
faster than they can complete them. That is a [known issue](../../docs/known-issues.md). Native daemons with 1.5% of a CPU each recovered at once, so it has no test of its own.
`test_fault_fails_during_a_long_outage_and_succeeds_afterwards` covers its effect on a mapping.
