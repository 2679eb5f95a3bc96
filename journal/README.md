# Journal

One entry for each design decision: the problem, the options that were tried, their figures, and what failed. An entry describes
the code of its time; [docs](../docs) describe the current product.

## Files

- [Pipelining system calls without undo](file-system.md)
- [One copy of each file on the writer](one-copy.md)
- [The kernel checks permissions](permissions.md)
- [What the kernel may cache](kernel-caches.md)
- [What a reader's kernel answers alone](reader-kernel-state.md)
- [Pages and paths that a mount's kernel keeps](reader-page-cache.md)
- [Pushing changes to readers](pushed-changes.md)
- [One confirmation for each system call](shared-confirmations.md)
- [Extended attributes without a request for each write](extended-attributes.md)
- [A reserve for metadata](metadata-reserve.md)
- [Layering in the client, against a plain copy](layering.md)
- [Reading a whole cache, and 64 starts on one machine](cache-speed.md)
- [Unlinked files and listings under change](orphans-and-listings.md)
- [Checkpoints and renewals that block nothing](checkpoints.md)
- [A mount in its job's memory cgroup: reserve the memory first](memory-cgroups.md)
- [The processes, the directory and the exit code of a job](job-lifetime.md)
- [The order of a job's last steps with caches](run-with-caches.md)

## The time of a job

- [The benchmark of whole jobs](whole-job-benchmark.md)
- [The writer's four modes](writer-modes.md)
- [Write-back mounts](write-back.md)
- [The writer's buffer and cache](async-buffer.md)
- [Fewer FUSE requests on the writer](request-counts.md)
- [Prefetching](prefetching.md)
- [Where and when the mount and the daemons run](scheduling.md)
- [The cost of one FUSE request](mount-latency.md)
- [Concurrent callers on a mount](concurrent-callers.md)

## Replication and the data path

- [Departures from the starting protocol, and why they are as safe](replication.md)
- [One undo log, a B+tree, and reference-counted pages](segment.md)
- [The path of a read](read-path.md)
- [One follower at once, and the other with the heartbeat](standby-follower.md)
- [Keeping slow followers within the log](log-retention.md)
- [When a delayed renewal starts the successor's wait](delayed-renewals.md)
- [One broken path between two machines](broken-paths.md)
- [Backpressure on a saturated link](overload.md)
- [Flow control by credits](flow-control.md)
- [The speed of copy passes](copy-speed.md)
- [Rebuild with survivors 85% full](rebuild-figures.md)
- [Which optimizations of a write gain on separate machines](write-mechanisms.md)
- [Large and saturated writes](write-throughput.md)
- [The NBD export](nbd-export.md)
- [Threads in the client library](client-threads.md)

## Nodes and transport

- [The anchor: a start handshake, and no standby daemon](anchor.md)
- [Page tables: huge pages from another process, and teardown after the exit](huge-pages.md)
- [The handshakes of a restarted daemon](restart-handshakes.md)
- [Poisoned pages: replace the page, then restart](poisoned-pages.md)
- [A segment above the memory limit](memory-limit.md)
- [The event loop and its buffers](transport.md)
- [Authentication and encryption](transport-security.md)
- [Shared memory against a Unix socket](shared-memory.md)
- [Polling against sleeping](polling.md)
- [What one client may hold in a daemon](client-limits.md)
- [Local clients that could stop a node](untrusted-local-clients.md)

## The root group and operations

- [Placement: cells that are assigned late](placement.md)
- [Reconciliation: what counts as proof](reconciliation.md)
- [The root group's records, and the cost of a root failover](root-records.md)
- [Overload of the root leader](root-overload.md)
- [A root failover in a large, busy fleet](root-failover.md)
- [Feature levels, and a job that seals or deletes its volume](feature-level.md)
- [Layers, keys and their collection in the servers](layer-lifetime.md)
- [Monitoring: one process for the cluster, and no HTTP in the daemon](monitoring.md)

## Checks and measurements

- [The simulator](simulator.md)
- [Planted bugs](planted-bugs.md)
- [A checker without a search](history-checker.md)
- [Checking caches and clones from outside](cache-histories.md)
- [Checking a mount against mappings, deferred writes and other users](mount-histories.md)
- [Guests for other kernels: the host's files over 9p](kernel-guests.md)
- [Failures of comparable systems, as tests](known-failures.md)
- [Bugs found by review and by fuzzing](review-and-fuzzing.md)
- [The duration of `make test`](test-duration.md)
- [Baseline](baseline.md)
- [Past figures of blocks, faults and the peak load](past-figures.md)
- [How ramvol is compared with its peers](benchmark-method.md)
- [Scenarios as commands](scenarios.md)
- [Simulating 1,000 nodes with full-size volumes](fleet-simulation.md)
- [The CPU time of 800 nodes on one machine](fleet-cpu.md)
- [Separate machines](separate-machines.md)
- [The fleet's figures before flow control by credits](first-fleet-figures.md)
