# The anchor: a start handshake, and no standby daemon

**Problem.** The anchor can never be restarted without losing the node, so its interface to the daemon
must last for every future daemon version. It must restart a daemon within 50 ms, never let two daemons
store to the segment, and survive an upgrade to any file at all.

Figures are from a 32-core EPYC virtual machine (Linux 7.3) that other builds kept at a load of about 42.

## How the daemon gets the segment

| Option | Verdict |
|---|---|
| Inherit the descriptors across `exec` | Simplest. But the old daemon must be dead before the new binary starts, so a binary that hangs in its loader stalls the node until a timeout, and any file named in an upgrade gets write access to the data. |
| A shared control page for progress and requests | No wake-ups, but its layout would be frozen for good, and a request still needs a signal. |
| **A socket pair: `loaded`, then `start` with the descriptors** | Chosen. A new binary proves that it runs while the old one still serves. Exclusion holds by construction: only one child is sent the segment, and only after its predecessor was reaped. Named fields let either side grow. Progress costs the anchor 0.008% of a core. |

A robust mutex reports a death 0.2 ms after the kill, long before `waitpid`. We do not use it: it says that
one thread died, not that all have stopped storing.

A wrapper script that forks the daemon would break the exclusion, because the anchor reaps only the shell.
So the daemon checks that its pid is the one that the anchor started.

## Restart time

Ten kills of the leader's daemon per row, on three nodes, under 2,000 writes/s of 4 KiB. Median / maximum,
in ms from the `kill` call:

| Stored on the node | Old daemon reaped | New daemon serves | Longest stall of the client |
|---|---|---|---|
| 1 GiB | 4 / 9 | 14 / 19 | 20 / 28 |
| 20 GiB (17 GiB mapped at the last kill) | 13 / 23 | 22 / 31 | 34 / 47 |
| 4 GiB, huge pages disabled, little of it mapped | 14 / 31 | 25 / 43 | 37 / 72 |

A standby daemon that is already linked could save at most the 9 ms between the first two columns. It would
add a process to every node, and "the anchor's child" would no longer mean the daemon. It was not
built, because [moving the teardown](huge-pages.md#teardown-after-the-exit) out of the first column gained more. The handshake would support it unchanged.

When the anchor dies, the last process that has the segment frees every page: 82 ms for
8 GiB of huge pages, and 1.26 s for 6 GiB of small ones. Peers do not wait for that. The segment has a lower
descriptor than every socket and is released last, so connections closed after 12 and 14 ms.

## Backoff and rollback

- Backoff by uptime alone would punish a daemon that an operator or a test kills every 200 ms. SIGKILL or
  SIGTERM of a daemon that had become ready says nothing about its binary, so it never counts.
- An outcome travels only in a start message. A failed upgrade therefore restarts even an undisturbed old
  daemon. That costs one 20 ms stall, and saves a second reporting path.
- A binary that becomes ready and then crashes could never accept the command that replaces it. So the old
  binary is kept for 10 s of service, and SIGUSR1 upgrades without the daemon's help.
- A binary that hangs in recovery is killed after 3 s, which is long enough for elections. A limit below the
  1 s election timeout would roll back good binaries on a busy host.

## Local clusters

- Choosing free ports and passing them on is a race, so each anchor binds port 0 and reports the result.
  A dead node's port could still go to another cluster, whose daemon would then reject the first cluster's
  clients. So each cluster takes its own random address in 127.0.0.0/8.
- A pid in a file can be reused. `cluster down` asks for the holder of a POSIX lock on that file, and signals
  it through a pidfd.
- `cluster down` first waited up to 200 ms for init to reap the anchors. This machine's init took 1.9 s, so
  the wait only cost time, and was removed.
- Five nodes are up in 0.1 s. 800 nodes take 4.2 s, and stop in 1.6 s. Idle, each then used 0.14% of a core
  and 5.4 MiB (proportional set size of both processes, with the segment).
