# Bugs found by review and by fuzzing

The data plane was read line by line against the promises, by a model that had not written it, after
30,000 random seeds had passed. Each bug below has a test that failed before its fix, or a failing
fuzzer input. None was in the rules of Raft. They were in what the simulator does not vary: clients
that ignore the protocol, mixed versions, volumes as large as a segment, and damage at one particular moment.

| Bug | Found by | Cause | Test |
|---|---|---|---|
| A replica that had fallen behind filled its node's segment, and never caught up. | Review | A pass goes in key order, so it stored a file that had grown before it dropped a later one that was deleted. | `CopyTarget.StaysWithinItsReservationWhenTheDataHasMovedToLowerKeys` |
| One flipped bit made a subtree of the index read as zeros. | Review | A split or merge used the entry count of a cached inner node without verifying it again, and stored the result with a valid check. | `PageIndex.DetectsACorruptCountInACachedInnerNode` |
| During an upgrade, an empty read succeeded without any confirmation. | Review | The probe to a witness had the read's tag, and an older daemon answers it without the flag that told the two apart. | `CommitRules.TakeNoAnswerOfAWitnessForTheResponseToTheRead` |
| A live attachment ended as `expired`. | Review | A deposed leader that lacked the grant refused a witnessed read, and the client did not wait for the witness. | `CommitRules.KeepAnAttachmentThatADeposedLeaderDoesNotKnow` |
| One frame from a token holder blocked the volume's writer. | Review | Sequence number 2^64 - 1 overflowed the leader's gap check. | `TokenHolder.CannotBlockTheWriterWithTheHighestSequenceNumber` |
| A read-only token could stop the reads of other volumes on a node. | Review | One queue could take the node's whole limit for waiting requests. | `TokenHolder.CannotFillTheNode...` |
| A writable mount aborted at its first `create`. | `journal_fuzzer`, 10 s | A journal could use the last inode id or cookie. | `Format.RefusesNewNamesWhenTheJournalHasUsedTheLastIdOrCookie` |
| Recovery read past the segment. | `segment_fuzzer` | The header was validated before the rollback, which a damaged undo log can change it with. | `SegmentDeathTest.StopsIfTheUndoLogRestoresAnImpossibleHeader` |

For the copy, dropping all of the target's pages would have needed a new state in the segment, and
would send unchanged pages again. Dropping absent pages is safe at any time, so the target does that
first whenever it exceeds its quota. That needs no change of any format.

For the queues, a fixed share per replica would still let a few volumes fill the node. Instead a queue
may not exceed what remains free, so n full queues leave 1/(n + 1) of the limit.

## Contracts of the kernel and of libraries

The code was also read against what prctl(2), memfd seals, TLS 1.3, the NBD protocol, nbdkit and systemd require.

| Mismatch | Consequence | Fix and test |
|---|---|---|
| The kernel clears the parent-death signal when credentials change, as with `setcap cap_ipc_lock` on `ramvold` or a wrapper that changes the user | The daemon outlived its anchor, and kept its sockets. Reproduced with `setpriv --pdeathsig clear` | The daemon sets the signal again before it reports `loaded`. `test_daemon_dies_with_its_anchor_after_a_wrapper_...` |
| `ramvol run` set that signal without checking that its parent still ran | A command could start after its mounts had died | It compares `getppid()`. The race has no test |
| TLS 1.3 allows 2^24.5 records under one AES-GCM key, and OpenSSL 3.0 leaves the count to its caller | A connection between nodes exceeded the limit after at most 389 GB | A KeyUpdate every 65,536 records. `TlsProtocolTest.UpdatesItsKeyAfterTheRecordLimit` |

## Known and not fixed

- **The undo log has no checksum.** `segment_fuzzer` changed the offset of one record, the rollback put
  a valid index entry into the wrong position, and a page was missing. A checksum would cost time in
  every store and need a new layout, to protect a few KiB for the milliseconds between a daemon's death
  and the recovery. The fuzzer checks those inputs for memory errors only, and the guarantees say so.
- An index node's count is protected by its complement in the next word, so the same bit flipped in
  both words is not detected.
- The reads that wait for a slow client are moved once in every poll, and up to 16,384 of them may be
  served in one. That costs other volumes latency; we have not measured how much.

## Two definitions of one name

Two libraries each had a `ramvol::Replica`, and the linker merged their inline functions silently.
`-flto -Wodr` reports that, but needs a second, slow build. `tests/one_definition` instead compiles one
file that includes every header, and links every object. We checked that it fails for a repeated class
and for a repeated function.
