# The packets of one job

**Problem.** At full size, a job with a cache and an output sent 1,518 packets, where plain TCP needs 109 for its two copies. Each cost about 0.1 ms in the network and nearly as much in a daemon.

## Immediate ACKs

Linux delays an ACK only in its "ping-pong" mode, which it leaves whenever a delayed ACK has found no output to share. Most exchanges between nodes end that way, so the first segment of the next one was acknowledged at once, just before its answer.
A connection now sets `TCP_QUICKACK` to 0 once its input has paused for longer than that delay. Busy connections make no such call, and no loop wakes for it.
