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
- [Leads of the core](leads-of-the-core.md)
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
- [Leads about the connectors and `run`](leads-of-the-connectors.md)
- [Leads of the mount](leads-of-the-mount.md)
- [A second reader's verdicts on replaced tests](replaced-tests.md)
- [Why three simulator bounds exceed 10 s](bounds-on-full-links.md)
- [What became of the caveats of release 0.2.0](caveats-of-0.2.0.md)
- [Scenarios as commands](scenarios.md)
- [Simulating 1,000 nodes with full-size volumes](fleet-simulation.md)
- [The CPU time of 800 nodes on one machine](fleet-cpu.md)
- [Separate machines](separate-machines.md)
- [The fleet's figures before flow control by credits](first-fleet-figures.md)

## Bugs

One entry for each: how it was found, its cause, its fix and its test.

- [Leads on the operator's commands and caches](leads-of-the-root.md)

- [An anchor could be left without a working daemon](bug-anchor-loses-daemon.md)
- [An anchor that could not join raised no alert](bug-anchor-that-cannot-join-vanishes.md)
- [Several anchors could exceed one memory limit together](bug-anchors-share-memory-limit.md)
- [On Linux 7.3.11 an append became zeros](bug-append-becomes-zeros.md)
- [A call failed with `ESTALE` although its change was applied](bug-applied-call-gave-estale.md)
- [A corrupt page was never repaired under partial writes](bug-busy-page-repair.md)
- [A job started with an empty cache although a fallback key had a version](bug-cache-fallback-skipped.md)
- [A client could not reach a healthy cluster](bug-client-cannot-reach-cluster.md)
- [A local client could prevent the restart of a killed daemon](bug-client-delays-daemon-exit.md)
- [A jump of one root voter's clock ended cache keys and lost volumes](bug-clock-jump-ends-cache-keys.md)
- [A clock jump ended a reader's lease early](bug-clock-jump-ends-reader-lease.md)
- [One node's fast clock deleted volumes before their ttl](bug-clock-jump-ends-ttl.md)
- [A step back of the leader's clock crashed all three daemons](bug-clock-step-back.md)
- [`used_bytes` of a clone omitted its inherited metadata](bug-clone-usage-omits-metadata.md)
- [A reader's user can search a directory that forbids it (open for cached subdirectories)](bug-closed-directory-searched-on-reader.md)
- [The command of `run --cache` can read the cluster secret (open)](bug-command-reads-secret.md)
- [Concurrent verifications reported silent voters](bug-concurrent-verify.md)
- [A BPF filter lets a later call reuse a confirmation](bug-confirmation-reused-under-bpf-filter.md)
- [The connectors hid, delayed or invented errors](bug-connector-errors.md)
- [Two waits in a row can exceed 10 s](bug-consecutive-waits.md)
- [A copy spread one corrupt page to all three replicas](bug-copy-spreads-corrupt-page.md)
- [Corrupt pages stopped a salvage, a copy or a repair](bug-corrupt-pages.md)
- [A crashed mount never exited](bug-crashed-mount-never-exits.md)
- [A creation that spanned `recover-root` returned a lost volume](bug-creation-returns-lost-volume.md)
- [`ramvol_node_daemon_starts_total` fell to 0 after a root failover](bug-daemon-start-counter-falls.md)
- [Outside the default mode, the writer's kernel gave old answers from its cache](bug-delayed-reply-was-cached.md)
- [A root request took effect after its command had ended](bug-delayed-root-request.md)
- [A seal or a grant was applied after its call had returned](bug-delayed-seal-and-grant.md)
- [`sendfile` of a deleted file gave `SIGBUS` in other files](bug-deleted-file-failed-other-reads.md)
- [A deleted volume with a clone returned after `recover-root`](bug-deleted-layer-returns.md)
- [A volume acknowledged writes after its deletion had succeeded](bug-deleted-volume-accepts-writes.md)
- [`volume delete` of several names hid an `unknown_outcome`](bug-deletion-exit-code.md)
- [A deletion succeeded while a removed node still served the volume](bug-deletion-ignores-removed-replica.md)
- [A dependent batch was applied after the refusal of its predecessor](bug-dependent-batch.md)
- [A job's descendants outlived a killed supervisor](bug-descendants-outlive-supervisor.md)
- [A direct read into a mapping was lost beside other calls](bug-direct-read-into-dropped-pages.md)
- [A temporary DNS failure left the service failed](bug-dns-failure-stops-service.md)
- [`node drain` succeeded after its anchor had been replaced](bug-drain-of-replaced-node-succeeds.md)
- [A mount that was detached at once exited with `not_found`](bug-early-unmount-gave-not-found.md)
- [A lapsed or ended writer served old pages](bug-ended-writer-kept-pages.md)
- [At the end of a ttl, a name was `not_found` and then `already_exists`](bug-expired-name-already-exists.md)
- [An NBD export is killed when its device fills their memory cgroup (open)](bug-export-killed-in-full-cgroup.md)
- [A drain whose new replica failed dropped the live voter](bug-failed-drain-drops-voter.md)
- [A rebuild whose new replica failed dropped the silent voter](bug-failed-rebuild-drops-silent-voter.md)
- [Open: a failover waits for a copy](bug-failover-waits-for-copy.md)
- [A reader reported a false end of file](bug-false-end-of-file-on-reader.md)
- [`lost` can be false after the root and a volume have left the same three nodes (open)](bug-false-lost.md)
- [`umount` right after `close` ended the mount with `unknown_outcome`](bug-false-unknown-outcome-after-umount.md)
- [`syncfs` saved nothing on a kernel without `CONFIG_BLK_DEV_WRITE_MOUNTED`](bug-fuseblk-refused-beside-writer.md)
- [The history checker excused more than is promised](bug-history-checker-exemptions.md)
- [Punching a hole failed with `EINTR`, or never returned](bug-hole-punch-failed-or-hung.md)
- [A stalled handshake made an idle root leader report an overload](bug-idle-handshake-reports-overload.md)
- [`ramvol run` exited with `no_quorum` although no call had failed](bug-idle-reader-failed-job.md)
- [inotify reported a name of 256 bytes](bug-inotify-reported-private-name.md)
- [A page that is corrupt on every remaining replica blocks a rebuild](bug-irreparable-page-blocks-rebuild.md)
- [Signals missed a job's processes, and dead mounts stayed](bug-job-signals.md)
- [A burst of job starts made a busy root leader fail jobs](bug-job-starts-overload-the-root.md)
- [A cache key outlived its ttl by the length of a rollback](bug-key-outlives-ttl-after-rollback.md)
- [A killed write erased the stores in its page](bug-killed-write-erases-stores.md)
- [The write of a killed process stayed readable, and was never saved](bug-killed-write-stayed-cached.md)
- [Partly fixed: a killed write was saved in part](bug-killed-write-was-torn.md)
- [A killed writer never exited (partly open)](bug-killed-writer-never-exited.md)
- [An attach failed after 14 to 16 s](bug-late-attach-error.md)
- [A late lookup restored an old size, and an append overwrote data](bug-late-lookup-restored-old-size.md)
- [Timeouts came late after faults](bug-late-timeouts.md)
- [A late record of the previous root deleted a volume during its salvage](bug-late-tombstone-deletes-salvage-source.md)
- [A layer above a lost layer was never rebuilt](bug-layer-above-lost-layer-not-rebuilt.md)
- [A dead reader caused ENOSPC after a short stall of the leader](bug-leader-stall-gave-enospc.md)
- [The library crashed at exit and after `fork`](bug-library-at-exit.md)
- [`link` of an existing file failed with `ENOENT` beside `stat`](bug-link-failed-beside-stat.md)
- [A reader's listing returned a name that the next writer had added](bug-listing-returned-added-name.md)
- [A killed process released a lock before its write was repaired](bug-lock-released-before-repair.md)
- [Logs took the pages that writes need](bug-logs-fill-segment.md)
- [A clone with a lost layer was deleted by its old ttl](bug-lost-layer-ends-ttl.md)
- [A reader's mapping was older than a completed read](bug-mapping-older-than-read.md)
- [A marker overtook stores that were unmapped before it](bug-marker-overtook-stores.md)
- [A marker overtook the stores to a file that another process was resizing](bug-marker-overtook-suspended-write-backs.md)
- [A mount of another user received a job's writes](bug-mount-inside-a-job.md)
- [A mount took a job's writes and left unnoticed (partly open)](bug-mount-left-unnoticed.md)
- [A mount that outgrew its memory reserve was killed (open without root)](bug-mount-outgrows-reserve.md)
- [Open: a node that restarts with 0.2.0 refuses new tokens](bug-new-token-fails-with-old-leader.md)
- [A full writer deleted an unlinked file that `O_PATH` held](bug-o-path-file-deleted.md)
- [A writer of 0.1.0 with an old size left a journal that became corrupt](bug-old-writer-corrupted-the-journal.md)
- [An outage counted toward a reader's limit on reloads](bug-outage-counted-as-reloads.md)
- [An outage of 7 s ended an attachment](bug-outage-ends-attachment.md)
- [An outage deleted a volume under its reader](bug-outage-ends-ttl.md)
- [With `--write-back`, a change by path returned unsaved](bug-path-change-was-deferred.md)
- [Three kinds of broken path were not bypassed](bug-path-not-bypassed.md)
- [A partitioned root gave away the names of its successor](bug-previous-root-gives-names-away.md)
- [A probe raises inotify events on a watched file (open)](bug-probe-raises-inotify-events.md)
- [Readahead kept space, and can exhaust a memory cgroup (partly open)](bug-readahead-kept-space-and-memory.md)
- [A file lease, or many directory moves, stopped a reader](bug-reader-blocked-by-lease-or-moves.md)
- [A wait for readers preceded a whole timeout](bug-reader-wait-precedes-timeout.md)
- [Read-only tokens locked out the writer](bug-readers-exhaust-connections.md)
- [A recovered root forgot cache keys, deletions and removals](bug-recovered-root-forgets.md)
- [A recovered root freed a live layer, and two recoveries made two roots](bug-recovered-root-frees-a-live-layer.md)
- [A recovered root gave a healthy volume's name to an empty one](bug-recovered-root-reuses-a-name.md)
- [A replaced replica made a recovered root delete a live volume](bug-recovered-root-trusts-replaced-replica.md)
- [`recover-root` dropped a key whose version was given to `volume delete`](bug-recovery-drops-key-of-deleted-version.md)
- [`recover-root` removed the ttl of a clone with a lost layer](bug-recovery-removes-suspended-ttl.md)
- [`recover-root` undid an acknowledged publication or deletion](bug-recovery-undoes-acknowledged-change.md)
- [One refused write failed the whole mount](bug-refused-write-failed-mount.md)
- [A refused write stayed in the writer's page cache](bug-refused-write-stayed-cached.md)
- [A client of 0.1.0 keeps the size that its token has](bug-released-client-keeps-token-size.md)
- [`cluster recover-root` of 0.1.0 deleted a live layer in a finalized cluster](bug-released-recover-root-lowers-the-level.md)
- [`volume update --size` of 0.2.0 printed a ttl of 100 years](bug-released-update-prints-false-ttl.md)
- [`get_remaining_time()` was always 0](bug-remaining-time-is-zero.md)
- [The tombstones of removed nodes displaced those of deleted volumes](bug-removals-displace-deletions.md)
- [On a reader, a removed directory had no status](bug-removed-directory-had-no-status.md)
- [Removed nodes blocked rebuilds and joins, and a drain hung](bug-removed-nodes-block-operations.md)
- [An undone rename of a link's parent took a job's writes](bug-renamed-parent-of-link.md)
- [After an unrelated kill, a repair caused `ENOSPC` or a stall](bug-repair-of-unrelated-files.md)
- [Open: a link in place of a directory before `..` takes a job's writes](bug-replaced-directory-before-dot-dot.md)
- [On a reader, a path through a replaced directory gave ENOENT](bug-replaced-directory-gave-enoent.md)
- [A replacement anchor joined as `draining`](bug-replacement-joined-as-draining.md)
- [A reader's report waited behind its large reads](bug-report-behind-large-reads.md)
- [A retried deletion of a cache key was acknowledged before any replica had it](bug-retried-cache-change-answered-early.md)
- [One refusal made a client repeat every open call](bug-retry-storm.md)
- [A job inherited the TTL of another job's `--rm`](bug-rm-ttl-deletes-successor-data.md)
- [Open: a node's root session keeps its proxy](bug-root-session-keeps-its-proxy.md)
- [A majority of the root voters stayed in one failure domain](bug-root-voters-in-one-domain.md)
- [A salvage reported `lost` while the last replica was only silent](bug-salvage-takes-silence-for-loss.md)
- [A salvage replaced corrupt metadata by zeros, and exited with 0](bug-salvage-zeroes-metadata.md)
- [A salvage deleted another volume, left a partial copy, or dropped a clone's layers](bug-salvage.md)
- [A data race in the monitor, and other reports of the sanitizers](bug-sanitizer-reports.md)
- [A volume that was sealed after the loss of a node kept its full reservation](bug-sealed-volume-keeps-reservation.md)
- [`volume clone` said "is not sealed" after the seal had returned](bug-sealed-volume-reported-unsealed.md)
- [A second change of the leader ended a reader's lease early](bug-second-failover-ends-reader-lease.md)
- [A second recovery took deletions from the root before the previous one](bug-second-recovery-frees-a-live-layer.md)
- [A second recovery of the root undid a rename](bug-second-recovery-undoes-rename.md)
- [The root started a second upgrade before the first could be rolled back](bug-second-upgrade-within-probation.md)
- [A changed byte in the undo log or a shared table could give a wrong page](bug-segment-checksums.md)
- [Set-id bits survived a truncation through overlayfs](bug-set-id-bits-survived.md)
- [A writer's listing omitted names, or returned removed ones](bug-shared-listing-cache.md)
- [The loss of a volume with a short ttl raised no alert](bug-short-loss-raises-no-alert.md)
- [A volume with a majority was `unavailable`](bug-silent-leader-was-not-counted.md)
- [A peer behind a broken path kept its node's whole budget](bug-silent-peer-keeps-budget.md)
- [`fstat` returned a size that the writer's kernel lacked](bug-size-ahead-of-kernel.md)
- [A slow follower lapsed attachments and stalled healthy volumes](bug-slow-follower.md)
- [A reader on a slow link never answered](bug-slow-reader-never-answered.md)
- [Two jobs in one directory received each other's files](bug-stacked-mounts.md)
- [A reader's mapping lagged behind an acknowledged write](bug-stale-mapping-on-reader.md)
- [`sendfile` is stale on a reader that gets no fanotify group](bug-stale-sendfile-without-fanotify-group.md)
- [A replica with an old size refused valid requests](bug-stale-size.md)
- [`used_bytes` omitted the files of a writer of 0.1.0](bug-stale-usage-record.md)
- [A stalled leader that reached only one follower was not replaced](bug-stalled-leader-with-one-follower.md)
- [No failover from a leader that could not commit](bug-stalled-leader.md)
- [A client bypassed a stalled connection to the root leader only by chance](bug-stalled-root-connection.md)
- [A replaced writer whose clock has stopped reads its old data (open)](bug-stopped-clock-reads-old-data.md)
- [Mapped stores kept an old modification time](bug-store-kept-old-mtime.md)
- [A stuck mount or job never ended](bug-stuck-mount.md)
- [A capped link let attachments lapse, also on other machines](bug-sudden-cap.md)
- [A `sync` during the start of a mount deadlocked both](bug-sync-deadlocks-mount-start.md)
- [`syncfs` and `umount` succeeded without saving (partly open)](bug-syncfs-and-umount-save-nothing.md)
- [`sync` and `syncfs` could skip mapped stores (partly open)](bug-syncfs-skipped-stores.md)
- [The test of a brief cover raced with the kernel's mount lock](bug-test-cover-races-with-lock.md)
- [The anchor's tests parsed a partly written line](bug-test-reads-partial-line.md)
- [The recorder took a short listing for an empty directory](bug-test-recorder-short-listing.md)
- [Tests that unmount could wait for a concurrent test](bug-tests-copy-mounts.md)
- [Tests of undone renames failed beside many mounts](bug-tests-share-mount-table.md)
- [Open: a token fails after all three replicas have moved](bug-token-after-three-drains.md)
- [A token holder could give another holder forged data](bug-token-holder-poses-as-node.md)
- [One token pinned gigabytes of a daemon's memory](bug-token-pins-memory.md)
- [A reader's read of 1 MiB mixed two writes](bug-torn-read-on-reader.md)
- [Partly fixed: an unaligned write, and a read on the writer, were not atomic](bug-torn-write-on-writer.md)
- [A new ttl deleted a volume under a reader](bug-ttl-under-reader.md)
- [`volume update` succeeded while a possible leader had the old values](bug-ttl-update-confirmed-too-early.md)
- [overlayfs with `index=on` lost a change to a hard-linked file](bug-undecodable-file-handles.md)
- [A clone whose layer was lost with the root stayed `unavailable`](bug-unknown-layer-stays-unavailable.md)
- [Unlinked inodes were deleted too early, or kept their space](bug-unlinked-inodes-deleted-early.md)
- [Before Linux 6.16, an unmount could lose unmapped stores](bug-unmount-lost-queued-write-backs.md)
- [A cache version with an unreadable older layer was not skipped](bug-unreadable-layer-not-skipped.md)
- [A resize gave a false `no_space` after `recover-root`](bug-unreported-node-taken-for-full.md)
- [The CPU time of a reader's update depended on the scheduler](bug-update-cpu-time-depends-on-placement.md)
- [`volume update --ttl` made the partial copy of a salvage readable](bug-update-unmarks-partial-copy.md)
- [An upgrade lost its rate and its missing nodes with the root leader](bug-upgrade-forgets-its-progress.md)
- [`volume verify` reported a replica that it had just repaired](bug-verify-reports-repaired-replica.md)
- [A second cluster issued the volume ids of the first](bug-volume-ids-repeat-in-a-new-cluster.md)
- [A voter that was lost during a drain was not replaced](bug-voter-lost-during-drain.md)
- [A swap of voters lost a volume with two live voters](bug-voter-swap.md)
- [`--wait` failed without a fault](bug-wait-fails-without-fault.md)
- [A client's exit caused a false warning](bug-warning-for-an-exited-client.md)
- [A reader cached pages that its watchdog could not drop](bug-watchdog-missed-files.md)
- [A write from a new buffer to a reader's open file took 1 s per MiB](bug-write-from-new-buffer-was-slow.md)
- [A killed write stayed readable if no exiting process closed its file](bug-write-killed-without-close.md)
- [A write has no timeout if only small packets reach the last follower](bug-write-without-timeout-behind-black-hole.md)
- [The writer's probes could fail](bug-writer-probe-fails.md)
