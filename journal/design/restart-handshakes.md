# The handshakes of a restarted daemon

**Problem.** On 100 machines a daemon restart stalled its volumes for 100 ms, and for 60 ms without TLS. Both ends of each of
32 pairs connected at once, so the new daemon completed 64 handshakes and kept half of them.

Local figures are from 33 nodes with `--tls always`, 1,237 volumes and 6,600 operations per second, on a machine that other builds kept
at a load of about 90. Each is the median of ten kills. The CPU time is that of the new daemon's first 150 ms, and is steadier than the stall.
In the profile, TLS handshakes were 24%, the creation of the TLS context 3%, and the dynamic loader 6%.

| Attempt | CPU, ms | Stall, ms | Kept |
|---|---|---|---|
| Before | 60 / 52 | 60 / 59 | |
| Without TLS, for comparison; at a busier time, when the first row gave 57 and 107 | 30 | 61 | |
| **Accept first, then connect to the remaining peers** | 40 / 36 | 35 / 39 | Yes |
| The same with P-256 instead of X25519 (`6a14c8d`) | 45 / 38 | 68 / 32 | No |

The peers connect as soon as the old daemon dies, so they are in the anchor's backlog when the new one starts. It
now makes no connection to a peer while an accepted one is in its handshake, for 50 ms at most. An accepted connection also
needs two round trips less. If all daemons restart together, the backlog is empty and nothing waits.

On 40 machines with 10 nodes each, 20 kills stalled a client for a median of 62 ms (23 to 138), against 75 ms (30 to 121)
before. The slowest operation without a kill took 27 ms.

Not built: session resumption. The handshake already uses a pre-shared key, so its remaining cost is the key exchange that gives forward secrecy.

## Lost SYNs

In a rolling upgrade with one machine capped to 220 Mbit/s, which lost 5 to 10% of its inbound packets, three runs had 4, 2 and 1 elections.
Most came 1 to 2 s after a restart. The likely cause is that the kernel repeats a lost SYN only after 1 s and 3 s. So the transport
now replaces a socket whose SYN is unanswered after 250 ms, twice at most. It never replaces an established one, which would add
handshakes to a daemon that is only slow.

## All daemons at once

A kill of all 1,000 daemons on 100 machines caused 27 elections, for leaders on the slowest machines. The winners had campaigned
0.72 to 0.86 s after the kill. A follower whose leader's connection closes waits an extra second, but one that had itself
restarted never saw that event, and counted the silence from its last heartbeat. It now starts with the same extension, which
still counts from that heartbeat, so a restart loop cannot renew it. `KeepsTheTermWhenTheFollowersReturnLongBeforeTheLeader` fails without it.
