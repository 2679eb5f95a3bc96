# A cut during a handshake looked like a stalled daemon

**Found by** seed 711619 of the simulator at `19119077`.

**Symptom.** With one broken path, a read took 3.7 s instead of under 3.

**Cause.** The path broke after the leader's kernel had accepted the client's connection, and before its daemon had answered. The client had no unacknowledged byte, so it took the daemon for a
[stalled one](slow-daemon-causes-connection-storm.md), and tried proxies 3 s later. An open connection has pings, whose retransmission shows a cut.

**Fix.** Until its first frame, an outbound connection has a keepalive time of 1 s. An unanswered keepalive probe counts like a retransmission. A second connection would show the same, but would cost a busy daemon a handshake.

**Cost.** Two system calls for each outbound connection, and two packets in each second in which it waits.

**Tests.** `BrokenPath.BetweenClientAndLeaderIsBypassedIfItBreaksInTheHandshake`, and `FilteredConnection.*` for the real kernel.
