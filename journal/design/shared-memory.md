# Shared memory against a Unix socket

**Problem.** With both sides polling, a local request still cost two `sendmsg`, two `recv` and their
socket buffers.

**Design.** The daemon passes a sealed memfd [in the handshake](untrusted-local-clients.md), and the connection's two
byte streams then run through rings in it. Everything above the byte stream is unchanged. The daemon
copies bytes out before it parses them, so a client that rewrites the ring can do no more than one that
sends garbage. Three ideas were dropped on the way:

- Memory created by the client. The daemon would have to accept descriptors, and closing one that a job
  has opened on its own FUSE mount can block.
- An eventfd for wake-ups. Its flags and counter are shared, so a client could make the daemon's write
  block. A byte on the socket cannot.
- Parsing in place, to save the copy. It needs every check to tolerate changing bytes.

`bench/compare.py --files 1500 --seconds 1` on 16 CPUs of an idle VM, alternating, all three runs:

| Work | Unix socket | Shared rings |
|---|---|---|
| tar, s | 1.13 / 1.08 / 1.11 | 0.96 / 0.90 / 1.02 |
| git, s | 0.89 / 0.98 / 1.03 | 0.88 / 0.86 / 1.05 |
| npm, s | 1.64 / 1.54 / 1.51 | 1.46 / 1.48 / 1.64 |
| ccache, s | 2.81 / 2.64 / 2.69 | 2.59 / 2.29 / 2.44 |
| Reading through a second mount, s | 0.79 / 0.77 / 0.79 | 0.62 / 0.59 / 0.68 |
| 4 KiB write, depth 1, p50 µs | 40 / 39 / 37 | 32 / 27 / 28 |
| 1 MiB write, depth 1, p50 µs | 786 / 811 / 881 | 745 / 741 / 815 |
| 4 KiB writes, saturated, thousand/s | 373 / 758 / 631 | 600 / 609 / 563 |
| 1 MiB writes, saturated, GB/s | 2.86 / 2.75 / 2.71 | 2.73 / 3.25 / 2.75 |
| 4 KiB reads, saturated, thousand/s | 1,641 / 1,598 / 1,625 | 2,012 / 1,639 / 1,770 |

**Decision.** Rings are the default; `TransportOptions::uses_shared_memory` selects the socket. They
help latency by 10-25%. The guess that they would raise write throughput was wrong: that is bound by the
leader's TCP sends. A connection holds as much memory as its largest burst, at most 4 MiB.
