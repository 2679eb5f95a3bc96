# Journal

One entry for each design decision: the problem, the options that were tried, their figures, and what failed. An entry describes
the code of its time; [docs](../docs) describe the current product.

## Files

- [Evicting caches](design/eviction.md)
- [Pipelining system calls without undo](design/file-system.md)
- [One copy of each file on the writer](design/one-copy.md)
- [Storing the first page of a write, in place of a probe](design/page-stores.md)
- [The kernel checks permissions](design/permissions.md)
- [What the kernel may cache](design/kernel-caches.md)
- [What a reader's kernel answers alone](design/reader-kernel-state.md)
- [Pages and paths that a mount's kernel keeps](design/reader-page-cache.md)
- [Pushing changes to readers](design/pushed-changes.md)
- [One session for each live reader](design/reader-sessions.md)
- [One deadline for a reader's call, and notifications that may block](design/reader-rules.md)
- [Read leases, and one confirmation for each call](design/read-leases.md)
- [The round trips of a reader, and its floor](design/reader-round-trips.md)
- [A lease on names, and a fence in the recovery](design/root-lease.md)
- [One confirmation for each system call](design/shared-confirmations.md)
- [One confirmation for each path call, without counting calls](design/path-calls.md)
- [Extended attributes without a request for each write](design/extended-attributes.md)
- [A reserve for metadata](design/metadata-reserve.md)
- [Layering in the client, against a plain copy](design/layering.md)
- [Metadata that is read on demand, and why small files are not packed](design/metadata-index.md)
- [A write that met a short fault and then an outage took 10.5 s](bugs/write-delayed-before-an-outage.md)
- [An anchor aborted while its daemon was exiting](bugs/anchor-aborted-on-proc-read.md)
- [After a downgrade of the package, `apt autoremove` removed a library of the running daemon](bugs/autoremove-took-a-daemons-library.md)
- [A reader's page faults failed early, or waited too long, in an outage](bugs/reader-faults-in-an-outage.md)
- [A running job published the files of a deleted cache again](bugs/deleted-cache-is-published-again.md)
- [A recovered root freed the parent of a clone on nodes that had just joined](bugs/clone-on-uncounted-nodes.md)
- [A copy from a node whose clock had jumped admitted a successor early](bugs/copied-grant-age-from-a-jumped-clock.md)
- [Leads of the core](bugs/leads-of-the-core.md)
- [A reader deadlocked with a process that called `readv` and `mmap`](bugs/reader-deadlocked-with-readv.md)
- [Over 1,024 mapped files raised `SIGBUS` after two pauses](bugs/revoked-lease-raised-sigbus.md)
- [A busy, distant writer starved a page fault](bugs/writer-starved-page-fault.md)
- [A reader reported an old end of file after it had lost contact](bugs/old-size-after-lost-contact.md)
- [A reader that was stopped with its watchdog reported an old end of file (open for a frozen cgroup)](bugs/stopped-watchdog-kept-old-size.md)
- [A killed `fstat` kept an unlinked file until the unmount](bugs/killed-fstat-kept-unlinked-file.md)
- [Three faults in the leader's tables of readers](bugs/leads-of-reader-leases.md)
- [Faults of readers that stay open](bugs/open-faults-of-readers.md)
- [`lseek` on a reader could return a raised size (open for a starved caller)](bugs/lseek-returned-raised-size.md)
- [A split read was torn while its thread waited for a CPU](bugs/split-read-of-a-runnable-thread.md)
- [A reader's kernel got its true size back before the reader had a lease](bugs/size-updated-without-a-lease.md)
- [Reading a whole cache, and 64 starts on one machine](measurements/cache-speed.md)
- [The limit of a job that reads its whole cache](measurements/warm-cache-limit.md)
- [Unlinked files and listings under change](design/orphans-and-listings.md)
- [Checkpoints and renewals that block nothing](design/checkpoints.md)
- [A mount in its job's memory cgroup: reserve the memory first](design/memory-cgroups.md)
- [The processes, the directory and the exit code of a job](design/job-lifetime.md)
- [A job sealed or published incomplete output](bugs/incomplete-output-was-sealed.md)
- [The evidence that an output is complete](design/evidence-of-completion.md)
- [Two separate faults of single replicas restarted a ttl](bugs/minority-faults-restart-ttl.md)
- [Every user of a machine could read a job's volume](bugs/other-users-read-a-job.md)
- [The watcher of renames took inotify instances, and failed jobs falsely](bugs/rename-watcher-side-effects.md)
- [Renames beside a mount point failed a paused job](bugs/renames-beside-mount-point.md)
- [A job that started cold replaced an intact version](bugs/cold-job-replaced-version.md)
- [Intercepting `syncfs` with seccomp: tried, and not adopted](design/seccomp-syncfs.md)
- [A CSI driver whose mounts outlive it](design/csi-driver.md)
- [Publishing outputs, and caches that block no job](design/outputs.md)
- [Steps, the GitHub Action and the recipes](design/pipelines.md)
- [Merging concurrent jobs, full caches and replaced outputs](design/cache-merges.md)
- [Backups store pages, not tar streams](design/backups.md)
- [The order of a job's last steps with caches](design/run-with-caches.md)

## The time of a job

- [A mount of its own for private directories](design/private-mount.md)
- [The private mount lost what the writer keeps](bugs/private-mount-lost-direct-reads.md)
- [A late reply restored a directory's old attributes](bugs/late-reply-restored-directory-times.md)
- [A private mount's attribute cache without a clock](design/private-attributes.md)
- [The two copies of a file in the private mount of 0.4.0](bugs/private-mount-had-two-copies.md)
- [In a cache, `link` failed after a delayed `unlink`](bugs/link-failed-after-delayed-unlink.md)
- [A mapped store undid a direct write](bugs/store-undid-direct-write.md)
- [Another thread's query let a zeroed append through](bugs/foreign-query-hid-zeroed-append.md)
- [The writer's open issues after 0.4.0: proofs and rejected fixes](design/writer-open-issues.md)
- [Built attempts at the open faults of mounts](design/mount-attempts.md)
- [Each change visited every open, unlinked file](bugs/changes-visited-open-orphans.md)
- [Staged directories: tmpfs for an output, and no overlayfs for a cache](design/staged-directories.md)
- [The importer, and tar streams](design/import-and-export.md)
- [The format of an export](design/export-format.md)
- [The benchmark of whole jobs](measurements/whole-job-benchmark.md)
- [Fairness between tenants](design/tenant-fairness.md)
- [Tenants in the root](design/tenants.md)
- [The writer's four modes](design/writer-modes.md)
- [Write-back mounts](design/write-back.md)
- [The writer's buffer and cache](design/async-buffer.md)
- [The cost of a FUSE request, and the limit of a shared writer](measurements/request-cost.md)
- [The writer's four modes beside 0.3.0, 0.2.0 and bindfs](measurements/writer-modes-0.4.md)
- [Whole jobs in each kind of directory](measurements/kinds-of-directory.md)
- [Where one job's time goes](measurements/one-job.md)
- [The cost of requests when many jobs share a CPU](measurements/busy-requests.md)
- [The fixed cost of a job](measurements/job-fixed-cost.md)
- [Version 0.4.0 beside its peers, and in other conditions](measurements/peers-0.4.md)
- [Fewer FUSE requests on the writer](measurements/request-counts.md)
- [Prefetching](design/prefetching.md)
- [Preloading the page cache](measurements/page-preloading.md)
- [A cache of sealed data on each node](design/node-cache.md)
- [Where and when the mount and the daemons run](design/scheduling.md)
- [The cost of one FUSE request](measurements/mount-latency.md)
- [One cell on separate machines](measurements/one-cell.md)
- [Concurrent callers on a mount](design/concurrent-callers.md)

## Replication and the data path

- [Departures from the starting protocol, and why they are as safe](design/replication.md)
- [One undo log, a B+tree, and reference-counted pages](design/segment.md)
- [The path of a read](design/read-path.md)
- [One follower at once, and the other with the heartbeat](design/standby-follower.md)
- [Keeping slow followers within the log](design/log-retention.md)
- [Telling a slow node from an overloaded fleet](design/slow-nodes.md)
- [Renewals as quorum rounds](design/renewal-rounds.md)
- [When a delayed renewal starts the successor's wait](design/delayed-renewals.md)
- [One broken path between two machines](design/broken-paths.md)
- [Backpressure on a saturated link](design/overload.md)
- [Flow control by credits](design/flow-control.md)
- [The speed of copy passes](measurements/copy-speed.md)
- [Rebuild with survivors 85% full](measurements/rebuild-figures.md)
- [Which optimizations of a write gain on separate machines](measurements/write-mechanisms.md)
- [Large and saturated writes](measurements/write-throughput.md)
- [The NBD export](design/nbd-export.md)
- [Threads in the client library](design/client-threads.md)

## Nodes and transport

- [The anchor: a start handshake, and no standby daemon](design/anchor.md)
- [Page tables: huge pages from another process, and teardown after the exit](design/huge-pages.md)
- [Who connects and who retries](design/fleet-connections.md)
- [Connections on demand](design/connections-on-demand.md)
- [The handshakes of a restarted daemon](design/restart-handshakes.md)
- [Poisoned pages: replace the page, then restart](design/poisoned-pages.md)
- [A segment above the memory limit](design/memory-limit.md)
- [The event loop and its buffers](design/transport.md)
- [The packets of one job](design/packets-of-a-job.md)
- [Authentication and encryption](design/transport-security.md)
- [The TLS record layer](design/tls-record-layer.md)
- [I/O threads, and the other costs of a large write](design/io-threads.md)
- [Copies before a node is dead](design/early-copy.md)
- [Serving only 0.4.0 and later](design/oldest-supported-release.md)
- [Tokens with claims, their revocation, and the rotation of the secret](design/tokens-with-claims.md)
- [Shared memory against a Unix socket](design/shared-memory.md)
- [Polling against sleeping](design/polling.md)
- [What one client may hold in a daemon](design/client-limits.md)
- [Local clients that could stop a node](design/untrusted-local-clients.md)

## The root group and operations

- [Placement: cells that are assigned late](design/placement.md)
- [Reconciliation: what counts as proof](design/reconciliation.md)
- [The root group's records, and the cost of a root failover](design/root-records.md)
- [Overload of the root leader](design/root-overload.md)
- [Gateways, and what a job costs the root leader](design/gateway.md)
- [Relays for the sessions of a busy root leader](design/session-relays.md)
- [The root leader's work for a job with a cache and an output](design/root-job-cost.md)
- [One root round at each end of a job, and a saturated root](design/job-requests.md)
- [Dormant groups](design/dormant-groups.md)
- [A root failover in a large, busy fleet](design/root-failover.md)
- [Feature levels, and a job that seals or deletes its volume](design/feature-level.md)
- [The switch of a group to feature level 3, and the refusal of old releases](design/group-feature-level.md)
- [A voter that acknowledges entries while it copies](design/copy-log.md)
- [Layers, keys and their collection in the servers](design/layer-lifetime.md)
- [Monitoring: one process for the cluster, and no HTTP in the daemon](design/monitoring.md)
- [Statistics and stalls of a job](design/job-statistics.md)

## Checks and measurements

- [The simulator](design/simulator.md)
- [Planted bugs](design/planted-bugs.md)
- [A checker without a search](design/history-checker.md)
- [Checking caches and clones from outside](design/cache-histories.md)
- [Checking a mount against mappings, deferred writes and other users](design/mount-histories.md)
- [The independent check of the promises of 0.4.0](measurements/promises-of-0.4.0.md)
- [Guests for other kernels: the host's files over 9p](design/kernel-guests.md)
- [Failures of comparable systems, as tests](design/known-failures.md)
- [A late retry created a deleted volume again](bugs/retry-outlives-its-record.md)
- [Bugs found by review and by fuzzing](bugs/review-and-fuzzing.md)
- [Tests of mounts and jobs that 0.5.0 had weakened](bugs/reviewed-tests-of-0.5.0.md)
- [The duration of `make test`](measurements/test-duration.md)
- [Kernels, sanitizers, fuzzers and a minimal system for 0.4.0](measurements/platform-checks-0.4.md)
- [Sanitizers, fuzzers and a minimal system for 0.5.0](measurements/platform-checks-0.5.md)
- [Baseline](measurements/baseline.md)
- [Past figures of blocks, faults and the peak load](measurements/past-figures.md)
- [Performance of 0.2.0](measurements/performance-0.2.md)
- [Scale of 0.2.0](measurements/scale-0.2.md)
- [How ramvol is compared with its peers](measurements/benchmark-method.md)
- [Leads about the connectors and `run`](bugs/leads-of-the-connectors.md)
- [Leads of the mount](bugs/leads-of-the-mount.md)
- [A second reader's verdicts on replaced tests](bugs/replaced-tests.md)
- [The tests that 0.4.0 replaced, and an eviction that lost a clone](bugs/replaced-tests-of-0.4.0.md)
- [Why three simulator bounds exceed 10 s](design/bounds-on-full-links.md)
- [What became of the caveats of release 0.2.0](bugs/caveats-of-0.2.0.md)
- [Scenarios as commands](design/scenarios.md)
- [Simulating 1,000 nodes with full-size volumes](measurements/fleet-simulation.md)
- [The CPU time of 800 nodes on one machine](measurements/fleet-cpu.md)
- [Separate machines](measurements/separate-machines.md)
- [The main job at full size](measurements/main-job.md)
- [The main job at full size, with caches and outputs](measurements/main-job-0.5.md)
- [C6 with version 0.4.0](measurements/fleet-0.4.md)
- [C6 with version 0.5.0](measurements/fleet-0.5.md)
- [Whole jobs with 0.5.0](measurements/whole-jobs-0.5.md)
- [The fleet's figures before flow control by credits](measurements/first-fleet-figures.md)

## Bugs

One entry for each: how it was found, its cause, its fix and its test.

- [One broken path deleted a sealed volume under its reader](bugs/broken-path-ends-reader-renewals.md)
- [An upgrade took down the machines of a popular sealed volume](bugs/idle-readers-overload-replicas.md)
- [New readers of a popular sealed volume overloaded its replicas](bugs/new-readers-overload-replicas.md)
- [A slow daemon made its clients and peers open more connections](bugs/slow-daemon-causes-connection-storm.md)
- [An upgrade made slowly restarting nodes suspect](bugs/upgrade-makes-nodes-suspect.md)
- [Waiting jobs bypassed their gateways, and the root lost its leader](bugs/jobs-bypass-gateways.md)
- [In a burst, most jobs started without their cache](bugs/burst-started-without-caches.md)
- [A job's concurrent requests evicted keys, and left a volume](bugs/concurrent-requests-evicted-keys.md)
- [An import gave another tree than GNU tar](bugs/import-differed-from-gnu-tar.md)
- [An import gave a file's group the permissions of its ACL mask](bugs/import-widened-acl.md)
- [`tar` accepted the stream of a killed export](bugs/killed-export-was-valid.md)
- [An export changed names that are not UTF-8](bugs/export-changed-names.md)
- [A restarted anchor stalled a rotation](bugs/restarted-anchor-stalled-a-rotation.md)
- [A killed job of the GitHub recipe blocked the next checkout](bugs/killed-job-blocked-the-next-checkout.md)
- [A removed anchor served revoked tokens](bugs/removed-anchor-served-revoked-tokens.md)
- [A node that accepted no connections led volumes](bugs/unreachable-node-led-volumes.md)
- [A replaced secret gave the advice to recover the root](bugs/old-secret-advised-recovery.md)
- [The audit log named the wrong action or tenant](bugs/audit-named-the-wrong-subject.md)
- [A monitor reported a new cluster as lost](bugs/monitor-kept-the-old-cluster.md)
- [The monitor named tenants to any machine](bugs/monitor-named-tenants.md)
- [An error showed a misplaced cluster secret](bugs/errors-showed-the-secret.md)
- [Leads on the operator's commands and caches](bugs/leads-of-the-root.md)
- [An output with a generated name crashed the root, or outlived a read-only token](bugs/generated-names-from-clients.md)
- [Tokens filled the root voters and stopped the cluster](bugs/records-filled-the-root.md)
- [A leader that had missed `--ttl 0s` deleted its volume](bugs/removed-ttl-confirms-retirement.md)
- [A replaced volume still acknowledged writes](bugs/replaced-volume-acknowledged-writes.md)
- [A root leader on a very slow link kept its leadership](bugs/root-leader-on-slow-link.md)
- [A follower that was paused during an attach delayed the successor](bugs/resumed-follower-delayed-successor.md)
- [An unfinished creation failed an output](bugs/unfinished-creation-failed-an-output.md)
- [A creation found its own volume during a rotation](bugs/creation-failed-during-rotation.md)
- [Exports, imports and jobs that save nothing evicted their keys](bugs/reading-evicted-keys.md)
- [Two deletions of a key did not stop running jobs](bugs/deletion-of-absent-or-skipped-key.md)
- [Three faults in the salvage of a clone](bugs/salvage-of-layers.md)
- [A deleted layer kept a lost one alive after a salvage](bugs/deleted-layer-kept-lost-layer.md)
- [A salvage looked up a layer by its old name](bugs/salvage-used-old-layer-name.md)
- [A deleted volume reappeared after a root recovery](bugs/deleted-volume-after-root-recovery.md)
- [Rebuilds stopped at 48 recorded replicas](bugs/full-record-blocked-rebuilds.md)
- [Former root voters on dead nodes ended the lease](bugs/dead-former-voters-ended-the-lease.md)
- [The root's remaining losses and wrong answers: attempts and proofs](bugs/open-faults-of-the-root.md)
- [False states in `status`, and missing audit lines](bugs/false-states-in-status.md)
- [A repeated rotation revoked no token](bugs/repeated-rotation-revoked-nothing.md)
- [A name gave `not_found` while an output replaced it](bugs/replaced-name-not-found.md)
- [A pause of a client failed its request to the root](bugs/pause-failed-root-request.md)
- [A pause of `run` cost a job its cache](bugs/pause-cost-the-cache.md)
- [An import misread times with an exponent, and an export changed attribute names for bsdtar](bugs/pax-times-and-attribute-names.md)
- [A read-only token's `volume delete` exited with 0](bugs/refused-deletion-reported-success.md)
- [nbdkit ignored SIGTERM after a failed attach](bugs/nbdkit-ignored-sigterm.md)
- [An import needed its size twice](bugs/import-reserved-size-twice.md)
- [The first writer of an import did not get its root directory](bugs/import-kept-root-directory.md)
- [A trusted job made the files of a pull request trusted](bugs/trusted-job-lifted-publisher-limits.md)
- [Changes of the catalog that release 0.4.0 does not know](bugs/catalog-changes-at-level-3.md)

- [Tests of the core that 0.4.0 had weakened](bugs/restored-tests-of-0.5.0.md)
- [A mount with a revoked token kept reconnecting](bugs/revoked-client-reconnects.md)
- [Dormant groups and session relays were enabled beside daemons of 0.4.0](bugs/ungated-protocols.md)
- [A verification stalled the other volumes of its nodes](bugs/verification-stalled-other-volumes.md)
- [A reader kept the cached zeros of a file that became incomplete](bugs/reader-kept-zeros-of-incomplete-file.md)
- [An NBD export accepted any export name](bugs/nbd-accepted-any-export-name.md)
- [The monitor depends on private interfaces of cpp-httplib](bugs/monitor-uses-private-http-interfaces.md)
- [An anchor could be left without a working daemon](bugs/anchor-loses-daemon.md)
- [An anchor that could not join raised no alert](bugs/anchor-that-cannot-join-vanishes.md)
- [Several anchors could exceed one memory limit together](bugs/anchors-share-memory-limit.md)
- [On Linux 7.3.11 an append became zeros](bugs/append-becomes-zeros.md)
- [A version check disabled the guard against lost appends](bugs/version-gate-disabled-append-guard.md)
- [A rewrite after `stat` kept the file's times](bugs/rewrite-kept-timestamps.md)
- [A call failed with `ESTALE` although its change was applied](bugs/applied-call-gave-estale.md)
- [A corrupt page was never repaired under partial writes](bugs/busy-page-repair.md)
- [A job started with an empty cache although a fallback key had a version](bugs/cache-fallback-skipped.md)
- [A client could not reach a healthy cluster](bugs/client-cannot-reach-cluster.md)
- [A local client could prevent the restart of a killed daemon](bugs/client-delays-daemon-exit.md)
- [A jump of one root voter's clock ended cache keys and lost volumes](bugs/clock-jump-ends-cache-keys.md)
- [A clock jump ended a reader's lease early](bugs/clock-jump-ends-reader-lease.md)
- [One node's fast clock deleted volumes before their ttl](bugs/clock-jump-ends-ttl.md)
- [A step back of the leader's clock crashed all three daemons](bugs/clock-step-back.md)
- [`used_bytes` of a clone omitted its inherited metadata](bugs/clone-usage-omits-metadata.md)
- [`used_bytes` of a clone counted deleted inherited files](bugs/clone-counted-deleted-inherited-files.md)
- [A cluster that creates volumes was never healthy](bugs/busy-cluster-never-healthy.md)
- [A flush through nbdkit succeeded after a refused write](bugs/nbdkit-flush-after-revocation.md)
- [A reader's user can search a directory that forbids it (open for cached subdirectories)](bugs/closed-directory-searched-on-reader.md)
- [The command of `run --cache` can read the cluster secret (open)](bugs/command-reads-secret.md)
- [Concurrent verifications reported silent voters](bugs/concurrent-verify.md)
- [A BPF filter lets a later call reuse a confirmation](bugs/confirmation-reused-under-bpf-filter.md)
- [The connectors hid, delayed or invented errors](bugs/connector-errors.md)
- [Two waits in a row can exceed 10 s](bugs/consecutive-waits.md)
- [A copy spread one corrupt page to all three replicas](bugs/copy-spreads-corrupt-page.md)
- [Corrupt pages stopped a salvage, a copy or a repair](bugs/corrupt-pages.md)
- [A crashed mount never exited](bugs/crashed-mount-never-exits.md)
- [A creation that spanned `recover-root` returned a lost volume](bugs/creation-returns-lost-volume.md)
- [`ramvol_node_daemon_starts_total` fell to 0 after a root failover](bugs/daemon-start-counter-falls.md)
- [Outside the default mode, the writer's kernel gave old answers from its cache](bugs/delayed-reply-was-cached.md)
- [A root request took effect after its command had ended](bugs/delayed-root-request.md)
- [A seal or a grant was applied after its call had returned](bugs/delayed-seal-and-grant.md)
- [`sendfile` of a deleted file gave `SIGBUS` in other files](bugs/deleted-file-failed-other-reads.md)
- [A deleted volume with a clone returned after `recover-root`](bugs/deleted-layer-returns.md)
- [A volume acknowledged writes after its deletion had succeeded](bugs/deleted-volume-accepts-writes.md)
- [`volume delete` of several names hid an `unknown_outcome`](bugs/deletion-exit-code.md)
- [A deletion succeeded while a removed node still served the volume](bugs/deletion-ignores-removed-replica.md)
- [A dependent batch was applied after the refusal of its predecessor](bugs/dependent-batch.md)
- [A deposed leader refused a request of the next feature level](bugs/deposed-leader-refused-new-request.md)
- [A job's descendants outlived a killed supervisor](bugs/descendants-outlive-supervisor.md)
- [A direct read into a mapping was lost beside other calls](bugs/direct-read-into-dropped-pages.md)
- [A temporary DNS failure left the service failed](bugs/dns-failure-stops-service.md)
- [Clock drift in a dormant group ended the next attachment](bugs/dormant-clock-drift.md)
- [`node drain` succeeded after its anchor had been replaced](bugs/drain-of-replaced-node-succeeds.md)
- [A mount that was detached at once exited with `not_found`](bugs/early-unmount-gave-not-found.md)
- [A lapsed or ended writer served old pages](bugs/ended-writer-kept-pages.md)
- [At the end of a ttl, a name was `not_found` and then `already_exists`](bugs/expired-name-already-exists.md)
- [An NBD export is killed when its device fills their memory cgroup (open)](bugs/export-killed-in-full-cgroup.md)
- [A drain whose new replica failed dropped the live voter](bugs/failed-drain-drops-voter.md)
- [A rebuild whose new replica failed dropped the silent voter](bugs/failed-rebuild-drops-silent-voter.md)
- [A failover waited for a copy](bugs/failover-waits-for-copy.md)
- [A reader reported a false end of file](bugs/false-end-of-file-on-reader.md)
- [Failing peers made a client throttle its own link](bugs/false-saturation.md)
- [A series of network faults made an operation slow](bugs/series-of-faults.md)
- [Leaders stepped down just before their answers arrived](bugs/late-answers-to-a-leader.md)
- [A corrupt entry that only a copy log had stopped all reads](bugs/corrupt-pinned-entry.md)
- [`lost` can be false after the root and a volume have left the same three nodes (open)](bugs/false-lost.md)
- [`umount` right after `close` ended the mount with `unknown_outcome`](bugs/false-unknown-outcome-after-umount.md)
- [`syncfs` saved nothing on a kernel without `CONFIG_BLK_DEV_WRITE_MOUNTED`](bugs/fuseblk-refused-beside-writer.md)
- [The history checker excused more than is promised](bugs/history-checker-exemptions.md)
- [Punching a hole failed with `EINTR`, or never returned](bugs/hole-punch-failed-or-hung.md)
- [A stalled handshake made an idle root leader report an overload](bugs/idle-handshake-reports-overload.md)
- [`ramvol run` exited with `no_quorum` although no call had failed](bugs/idle-reader-failed-job.md)
- [inotify reported a name of 256 bytes](bugs/inotify-reported-private-name.md)
- [A page that is corrupt on every remaining replica blocks a rebuild](bugs/irreparable-page-blocks-rebuild.md)
- [Signals missed a job's processes, and dead mounts stayed](bugs/job-signals.md)
- [A burst of job starts made a busy root leader fail jobs](bugs/job-starts-overload-the-root.md)
- [A cache key outlived its ttl by the length of a rollback](bugs/key-outlives-ttl-after-rollback.md)
- [A killed write erased the stores in its page](bugs/killed-write-erases-stores.md)
- [The write of a killed process stayed readable, and was never saved](bugs/killed-write-stayed-cached.md)
- [Partly fixed: a killed write was saved in part](bugs/killed-write-was-torn.md)
- [A killed writer never exited (partly open)](bugs/killed-writer-never-exited.md)
- [A server that the command had killed failed the job](bugs/slow-exit-of-killed-server.md)
- [A sleeping or failed background process left a partial output (partly open)](bugs/background-process-left-partial-output.md)
- [A staged output was published after a late writer got `ENOSPC` (partly open)](bugs/late-writer-missed-enospc.md)
- [A handler for SIGTERM excused any later exit with 143](bugs/handler-excused-exit-143.md)
- [A change through `timeout` did not count for its script](bugs/change-behind-process-group.md)
- [The end of a container killed a writer, and its output was published (partly open)](bugs/container-killed-writer.md)
- [More writers in containers went unnoticed, and a kill failed a complete job (partly open)](bugs/container-writers-unnoticed.md)
- [A failure in bwrap was ignored after its outer process had ended, and awaited children counted as orphans (partly open)](bugs/bwrap-without-outer-process.md)
- [The check beneath a nested mount failed complete jobs (partly open)](bugs/nested-mount-false-failures.md)
- [A rename above a nested mount, and a cover in a chroot, went unnoticed](bugs/nested-rename-and-chroot-cover.md)
- [A write beneath a nested mount, and a rename from another namespace, went unnoticed (partly open)](bugs/change-beneath-nested-mount.md)
- [The audit log missed readers that attached through their node](bugs/audit-missed-node-attaches.md)
- [The advice for nested mounts without root never worked](bugs/nested-mount-advice.md)
- [A job replaced a publication that was later than its input](bugs/replace-lost-an-update.md)
- [`volume verify` skipped the layers of a clone](bugs/verify-skipped-layers.md)
- [An old root served names after a pause that its clock had not counted](bugs/uncounted-pause-of-the-old-root.md)
- [The retry of an operator's command undid a later one](bugs/retried-command-undid-a-later-one.md)
- [A deletion fails while two sessions with the root leader are broken (open)](bugs/dropped-root-sessions.md)
- [The ttl deleted a lost clone whose layer was on silent nodes](bugs/ttl-deleted-a-clone-with-a-silent-layer.md)
- [A pause of the client failed `cluster init`](bugs/pause-failed-cluster-init.md)
- [`volume verify` blamed the replicas of a replaced volume](bugs/verify-blamed-deleted-replicas.md)
- [A burst of creations failed late while too few nodes were up](bugs/burst-of-creations-failed-late.md)
- [A flipped bit in the allocator's tables caused an endless crash loop](bugs/corrupt-free-page-crash-loop.md)
- [A deleted tenant returned after `recover-root`](bugs/deleted-tenant-returned.md)
- [`recover-root` undid a finalization](bugs/recovery-undid-a-finalization.md)
- [A drain did not name the lost volume that blocked it](bugs/drain-blocked-by-a-lost-volume.md)
- [A retried update undid a later one](bugs/retried-update-undid-a-later-one.md)
- [`used_bytes` counted deleted files after a seal](bugs/seal-counted-deleted-files.md)
- [A public monitor named a volume in a reason](bugs/monitor-named-a-volume.md)
- [A paused `run` published the output of a failed writer](bugs/paused-run-published-failed-writer.md)
- [A node with 5% of a CPU kept its leaderships](bugs/starved-leader-kept-its-volumes.md)
- [A step published the file of a hidden or sleeping writer (partly open)](bugs/step-published-partial-output.md)
- [A mount on the working directory published an empty output](bugs/mount-covered-working-directory.md)
- [A staged output passed the limit on metadata](bugs/staged-output-passed-metadata-limit.md)
- [`--result-file` replaced a device node](bugs/result-file-replaced-device.md)
- [An invalid option kept the previous result file](bugs/usage-error-kept-result-file.md)
- [A detached mount kept its caller's descriptors](bugs/detached-mount-kept-descriptors.md)
- [A detached mount missed a rotated secret](bugs/detached-mount-missed-rotation.md)
- [`unmount` omitted the warning of a full cache](bugs/unmount-omitted-warning.md)
- [An example of outputs failed as written](bugs/output-example-failed.md)
- [The search for a staged output's writers blocked the event loop](bugs/staged-search-blocked-the-loop.md)
- [A staged output ran out of descriptors](bugs/staging-exhausted-descriptors.md)
- [A staged job without descendants slowed every system call of its machine](bugs/helpers-got-perf-counters.md)
- [An output was staged under `memory.high`](bugs/staging-ignored-memory-high.md)
- [A restored link, an unwatched rename or an unseen unmount redirected a job's writes (partly open)](bugs/undone-change-redirected-writes.md)
- [SIGCONT let a command read beside its paused reader](bugs/sigcont-resumed-the-command.md)
- [A local cache exceeded its job's memory limit](bugs/local-cache-exceeded-memory-limit.md)
- [A clone of a staged output with large attributes could not be written](bugs/staged-attributes-exceed-clone.md)
- [Staging failed jobs that FUSE completed](bugs/staging-failed-complete-jobs.md)
- [A slow handler or a lock file cost a complete job its files](bugs/idle-server-cost-the-cache.md)
- [An attach failed after 14 to 16 s](bugs/late-attach-error.md)
- [A late lookup restored an old size, and an append overwrote data](bugs/late-lookup-restored-old-size.md)
- [Timeouts came late after faults](bugs/late-timeouts.md)
- [A late record of the previous root deleted a volume during its salvage](bugs/late-tombstone-deletes-salvage-source.md)
- [A layer above a lost layer was never rebuilt](bugs/layer-above-lost-layer-not-rebuilt.md)
- [A dead reader caused ENOSPC after a short stall of the leader](bugs/leader-stall-gave-enospc.md)
- [The library crashed at exit and after `fork`](bugs/library-at-exit.md)
- [`link` of an existing file failed with `ENOENT` beside `stat`](bugs/link-failed-beside-stat.md)
- [A reader's listing returned a name that the next writer had added](bugs/listing-returned-added-name.md)
- [A killed process released a lock before its write was repaired](bugs/lock-released-before-repair.md)
- [Logs took the pages that writes need](bugs/logs-fill-segment.md)
- [A clone with a lost layer was deleted by its old ttl](bugs/lost-layer-ends-ttl.md)
- [A reader's mapping was older than a completed read](bugs/mapping-older-than-read.md)
- [A marker overtook stores that were unmapped before it](bugs/marker-overtook-stores.md)
- [A marker overtook the stores to a file that another process was resizing](bugs/marker-overtook-suspended-write-backs.md)
- [A mount of another user received a job's writes](bugs/mount-inside-a-job.md)
- [A mount took a job's writes and left unnoticed (partly open)](bugs/mount-left-unnoticed.md)
- [A mount that outgrew its memory reserve was killed (open without root)](bugs/mount-outgrows-reserve.md)
- [A new replica delayed a successor after a restart](bugs/new-replica-delays-successor.md)
- [Open: a node that restarts with 0.2.0 refuses new tokens](bugs/new-token-fails-with-old-leader.md)
- [A full writer deleted an unlinked file that `O_PATH` held](bugs/o-path-file-deleted.md)
- [A writer of 0.1.0 with an old size left a journal that became corrupt](bugs/old-writer-corrupted-the-journal.md)
- [An outage counted toward a reader's limit on reloads](bugs/outage-counted-as-reloads.md)
- [An outage of 7 s ended an attachment](bugs/outage-ends-attachment.md)
- [An outage deleted a volume under its reader](bugs/outage-ends-ttl.md)
- [An overloaded root leader took its backlog for silence](bugs/overloaded-root-suspected-its-nodes.md)
- [The new threads of a job starved beside other mounts](bugs/new-threads-starved.md)
- [A cache's warning named a time that had not passed](bugs/cache-warning-named-wrong-time.md)
- [A machine whose link was bounded by packets collapsed](bugs/packet-bound-link-collapsed.md)
- [With `--write-back`, a change by path returned unsaved](bugs/path-change-was-deferred.md)
- [Three kinds of broken path were not bypassed](bugs/path-not-bypassed.md)
- [A partitioned root gave away the names of its successor](bugs/previous-root-gives-names-away.md)
- [A probe raises inotify events on a watched file (open)](bugs/probe-raises-inotify-events.md)
- [Readahead kept space, and can exhaust a memory cgroup (partly open)](bugs/readahead-kept-space-and-memory.md)
- [A file lease, or many directory moves, stopped a reader](bugs/reader-blocked-by-lease-or-moves.md)
- [A wait for readers preceded a whole timeout](bugs/reader-wait-precedes-timeout.md)
- [Read-only tokens locked out the writer](bugs/readers-exhaust-connections.md)
- [A recovered root forgot cache keys, deletions and removals](bugs/recovered-root-forgets.md)
- [A recovered root freed a live layer, and two recoveries made two roots](bugs/recovered-root-frees-a-live-layer.md)
- [A recovered root gave a healthy volume's name to an empty one](bugs/recovered-root-reuses-a-name.md)
- [A replaced replica made a recovered root delete a live volume](bugs/recovered-root-trusts-replaced-replica.md)
- [`recover-root` dropped a key whose version was given to `volume delete`](bugs/recovery-drops-key-of-deleted-version.md)
- [`recover-root` removed the ttl of a clone with a lost layer](bugs/recovery-removes-suspended-ttl.md)
- [`recover-root` undid an acknowledged publication or deletion](bugs/recovery-undoes-acknowledged-change.md)
- [One refused write failed the whole mount](bugs/refused-write-failed-mount.md)
- [A linker on a full volume failed the mount for good](bugs/mapped-output-failed-full-mount.md)
- [A caller that waited for the volume could not be killed](bugs/killed-caller-waited.md)
- [A refused write stayed in the writer's page cache](bugs/refused-write-stayed-cached.md)
- [A client of 0.1.0 keeps the size that its token has](bugs/released-client-keeps-token-size.md)
- [`cluster recover-root` of 0.1.0 deleted a live layer in a finalized cluster](bugs/released-recover-root-lowers-the-level.md)
- [`volume update --size` of 0.2.0 printed a ttl of 100 years](bugs/released-update-prints-false-ttl.md)
- [`get_remaining_time()` was always 0](bugs/remaining-time-is-zero.md)
- [The tombstones of removed nodes displaced those of deleted volumes](bugs/removals-displace-deletions.md)
- [On a reader, a removed directory had no status](bugs/removed-directory-had-no-status.md)
- [Removed nodes blocked rebuilds and joins, and a drain hung](bugs/removed-nodes-block-operations.md)
- [An undone rename of a link's parent took a job's writes](bugs/renamed-parent-of-link.md)
- [After an unrelated kill, a repair caused `ENOSPC` or a stall](bugs/repair-of-unrelated-files.md)
- [A link in place of a directory before `..` took a job's writes](bugs/replaced-directory-before-dot-dot.md)
- [On a reader, a path through a replaced directory gave ENOENT](bugs/replaced-directory-gave-enoent.md)
- [A replacement anchor joined as `draining`](bugs/replacement-joined-as-draining.md)
- [A reader's report waited behind its large reads](bugs/report-behind-large-reads.md)
- [A retried deletion of a cache key was acknowledged before any replica had it](bugs/retried-cache-change-answered-early.md)
- [One refusal made a client repeat every open call](bugs/retry-storm.md)
- [A job inherited the TTL of another job's `--rm`](bugs/rm-ttl-deletes-successor-data.md)
- [A node's root session kept its proxy](bugs/root-session-keeps-its-proxy.md)
- [A majority of the root voters stayed in one failure domain](bugs/root-voters-in-one-domain.md)
- [A salvage reported `lost` while the last replica was only silent](bugs/salvage-takes-silence-for-loss.md)
- [A salvage replaced corrupt metadata by zeros, and exited with 0](bugs/salvage-zeroes-metadata.md)
- [A salvage deleted another volume, left a partial copy, or dropped a clone's layers](bugs/salvage.md)
- [A data race in the monitor, and other reports of the sanitizers](bugs/sanitizer-reports.md)
- [A volume that was sealed after the loss of a node kept its full reservation](bugs/sealed-volume-keeps-reservation.md)
- [`volume clone` said "is not sealed" after the seal had returned](bugs/sealed-volume-reported-unsealed.md)
- [A second change of the leader ended a reader's lease early](bugs/second-failover-ends-reader-lease.md)
- [A second recovery took deletions from the root before the previous one](bugs/second-recovery-frees-a-live-layer.md)
- [A second recovery of the root undid a rename](bugs/second-recovery-undoes-rename.md)
- [The root started a second upgrade before the first could be rolled back](bugs/second-upgrade-within-probation.md)
- [A changed byte in the undo log or a shared table could give a wrong page](bugs/segment-checksums.md)
- [Set-id bits survived a truncation through overlayfs](bugs/set-id-bits-survived.md)
- [A writer's listing omitted names, or returned removed ones](bugs/shared-listing-cache.md)
- [The loss of a volume with a short ttl raised no alert](bugs/short-loss-raises-no-alert.md)
- [A volume with a majority was `unavailable`](bugs/silent-leader-was-not-counted.md)
- [A peer behind a broken path kept its node's whole budget](bugs/silent-peer-keeps-budget.md)
- [`fstat` returned a size that the writer's kernel lacked](bugs/size-ahead-of-kernel.md)
- [Two tests failed on a slow CPU](bugs/slow-cpu-prolongs-outage.md)
- [A slow follower lapsed attachments and stalled healthy volumes](bugs/slow-follower.md)
- [A copy stopped for good after its connection had closed](bugs/copy-awaited-a-closed-link.md)
- [A reader on a slow link never answered](bugs/slow-reader-never-answered.md)
- [Slow volumes held two queues that a healthy volume needed](bugs/slow-volumes-hold-shared-queues.md)
- [Two jobs in one directory received each other's files](bugs/stacked-mounts.md)
- [A reader's mapping lagged behind an acknowledged write](bugs/stale-mapping-on-reader.md)
- [`sendfile` is stale on a reader that gets no fanotify group](bugs/stale-sendfile-without-fanotify-group.md)
- [A replica with an old size refused valid requests](bugs/stale-size.md)
- [`used_bytes` omitted the files of a writer of 0.1.0](bugs/stale-usage-record.md)
- [A stalled leader that reached only one follower was not replaced](bugs/stalled-leader-with-one-follower.md)
- [No failover from a leader that could not commit](bugs/stalled-leader.md)
- [A client bypassed a stalled connection to the root leader only by chance](bugs/stalled-root-connection.md)
- [A replaced writer whose clock has stopped reads its old data (open)](bugs/stopped-clock-reads-old-data.md)
- [Mapped stores kept an old modification time](bugs/store-kept-old-mtime.md)
- [A stuck mount or job never ended](bugs/stuck-mount.md)
- [A capped link let attachments lapse, also on other machines](bugs/sudden-cap.md)
- [Writers behind a sudden cap lost their attachments](bugs/capped-writers-lost-attachments.md)
- [An upgrade never ended beside a capped link](bugs/upgrade-waited-for-capped-follower.md)
- [A leader behind a faulty link stayed for its readers](bugs/faulty-leader-stayed-for-readers.md)
- [A read of a sealed volume failed on a very slow link](bugs/sealed-read-on-slow-link.md)
- [A cut during a handshake looked like a stalled daemon](bugs/cut-during-handshake.md)
- [A wait for a read lease counted as a stalled leader](bugs/lease-wait-caused-handover.md)
- [A copying voter kept handing over to one that could not lead](bugs/supplier-chose-corrupt-voter.md)
- [A `sync` during the start of a mount deadlocked both](bugs/sync-deadlocks-mount-start.md)
- [`syncfs` and `umount` succeeded without saving (partly open)](bugs/syncfs-and-umount-save-nothing.md)
- [`syncfs` skipped mapped stores in the default mode](bugs/syncfs-skipped-stores-in-the-default-mode.md)
- [`sync` and `syncfs` could skip mapped stores (partly open)](bugs/syncfs-skipped-stores.md)
- [Four faults of tenants: a leaked name, a shared limit, and two ways to fill a quota](bugs/tenant-names-limits-and-quotas.md)
- [Tests that were expected to fail, and passed](bugs/expected-failures-that-passed.md)
- [The test of a brief cover raced with the kernel's mount lock](bugs/test-cover-races-with-lock.md)
- [The anchor's tests parsed a partly written line](bugs/test-reads-partial-line.md)
- [The recorder took a short listing for an empty directory](bugs/test-recorder-short-listing.md)
- [Tests that unmount could wait for a concurrent test](bugs/tests-copy-mounts.md)
- [Tests of undone renames failed beside many mounts](bugs/tests-share-mount-table.md)
- [A tenant with one volume lost its share of a full link](bugs/throttled-volume-lost-its-share.md)
- [Tests that start an anchor failed beside other tests](bugs/tests-exceeded-the-memory-check.md)
- [An empty `--config` used the cluster secret](bugs/empty-config-used-the-secret.md)
- [nbdkit in the background lost a relative `RAMVOL_CONFIG`](bugs/nbdkit-relative-configuration.md)
- [A rotation to a secret from a pipe succeeded and reported a refusal](bugs/rotation-from-a-pipe.md)
- [A client with the current secret returned to an ended interim token](bugs/client-returned-to-its-interim-token.md)
- [Programs aborted if OpenSSL provided no SHA-256](bugs/openssl-without-sha-256.md)
- [A job of a cache history got SIGHUP](bugs/sighup-in-a-background-test-run.md)
- [A token failed after all three replicas have moved](bugs/token-after-three-drains.md)
- [A token holder could give another holder forged data](bugs/token-holder-poses-as-node.md)
- [One token pinned gigabytes of a daemon's memory](bugs/token-pins-memory.md)
- [A reader's read of 1 MiB mixed two writes](bugs/torn-read-on-reader.md)
- [Partly fixed: an unaligned write, and a read on the writer, were not atomic](bugs/torn-write-on-writer.md)
- [A new ttl deleted a volume under a reader](bugs/ttl-under-reader.md)
- [`volume update` succeeded while a possible leader had the old values](bugs/ttl-update-confirmed-too-early.md)
- [overlayfs with `index=on` lost a change to a hard-linked file](bugs/undecodable-file-handles.md)
- [A clone whose layer was lost with the root stayed `unavailable`](bugs/unknown-layer-stays-unavailable.md)
- [Unlinked inodes were deleted too early, or kept their space](bugs/unlinked-inodes-deleted-early.md)
- [Before Linux 6.16, an unmount could lose unmapped stores](bugs/unmount-lost-queued-write-backs.md)
- [A cache version with an unreadable older layer was not skipped](bugs/unreadable-layer-not-skipped.md)
- [A resize gave a false `no_space` after `recover-root`](bugs/unreported-node-taken-for-full.md)
- [The CPU time of a reader's update depended on the scheduler](bugs/update-cpu-time-depends-on-placement.md)
- [`volume update --ttl` made the partial copy of a salvage readable](bugs/update-unmarks-partial-copy.md)
- [`cluster upgrade --finalize` reported success while an older daemon led the root](bugs/finalization-by-an-older-root.md)
- [A paused anchor rolled back to a daemon that refused its marked segment](bugs/paused-anchor-rolls-back-after-finalization.md)
- [An upgrade lost its rate and its missing nodes with the root leader](bugs/upgrade-forgets-its-progress.md)
- [`volume verify` reported a replica that it had just repaired](bugs/verify-reports-repaired-replica.md)
- [A second cluster issued the volume ids of the first](bugs/volume-ids-repeat-in-a-new-cluster.md)
- [A voter that was lost during a drain was not replaced](bugs/voter-lost-during-drain.md)
- [The ttl of a lost volume deleted its last replica](bugs/ttl-deleted-last-replica.md)
- [A new ttl ended under a reader that could have used a proxy](bugs/delegate-used-no-proxy.md)
- [Two recoveries could both succeed after root voters were replaced](bugs/second-recovery-after-replaced-voters.md)
- [A small, full node released entries before its leaders slowed down](bugs/small-pool-released-before-throttling.md)
- [A volume that was created with two replicas did not survive one lost anchor](bugs/creation-returned-with-two-replicas.md)
- [A pause beside a lagging follower ended attachments (partly open)](bugs/lagging-follower-ends-attachments.md)
- [A large discard stalled three daemons](bugs/large-discard-stalled-daemons.md)
- [A leader's uncommitted entries stopped its group, or filled its node](bugs/leader-kept-uncommitted-entries.md)
- [A freed layer reappeared as `lost` after a root recovery](bugs/freed-layer-reappeared.md)
- [A swap of voters lost a volume with two live voters](bugs/voter-swap.md)
- [`--wait` failed without a fault](bugs/wait-fails-without-fault.md)
- [A client's exit caused a false warning](bugs/warning-for-an-exited-client.md)
- [A reader cached pages that its watchdog could not drop](bugs/watchdog-missed-files.md)
- [A search of /proc deadlocked with mmap](bugs/search-of-proc-deadlocked.md)
- [A write from a new buffer to a reader's open file took 1 s per MiB](bugs/write-from-new-buffer-was-slow.md)
- [A killed write stayed readable if no exiting process closed its file](bugs/write-killed-without-close.md)
- [A write has no timeout if only small packets reach the last follower](bugs/write-without-timeout-behind-black-hole.md)
- [The writer's probes could fail](bugs/writer-probe-fails.md)
