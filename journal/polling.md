# Polling against sleeping

**Problem.** A 4 KiB write took 120 µs on an idle machine, and the probe needs 35 µs. The difference is
four wake-ups of idle cores. The loop already polled for 50 µs after a short wait, which had cut a
two-process round trip from 77 to 10 µs ([transport.md](transport.md)), so the first guess was that
polling was solved. But a write crosses three processes. Each gave up while another was still waking,
counted a failure and backed off, so the chain never started to poll.

**Change.** Poll for up to 200 µs, which spans a whole sleeping cycle. To keep that from costing the
jobs' CPU time, a table indexed by the last four waits (short or long) predicts the next one, and the
loop polls only for a predicted short wait. A poll that loses its core for over 0.5 ms suspends polling
for 50 times as long.

Three nodes on 16 CPUs of an idle EPYC (family 25) VM, `ramvol bench`, alternating, all three runs:

| Work | 50 µs with back-off | Predictor, 200 µs |
|---|---|---|
| Depth 1 write, p50 µs | 123 / 116 / 139 | 32 / 40 / 46 |
| Depth 1 write, CPU µs | 230 / 209 / 254 | 145 / 170 / 192 |
| Depth 1 read, p50 µs | 104 / 101 / 114 | 32 / 36 / 33 |
| 313 writes/s, p50 µs | 315 / 293 / 303 | 307 / 328 / 373 |
| 313 writes/s, CPU µs per write | 444 / 377 / 413 | 422 / 487 / 535 |
| 3,000 writes/s, p50 µs | 260 / 256 / 270 | 195 / 183 / 211 |
| 3,000 writes/s, CPU µs per write | 222 / 229 / 230 | 407 / 372 / 389 |
| Depth 1 beside 16 busy loops, p50 µs | 146 / 133 / 155 | 297 / 236 / 117 |
| The same, p99 µs | 285 / 4,555 / 291 | 528 / 479 / 365 |

**Decision.** Poll. A file system call is a closed loop of depth 1, where polling is three times as fast
and also saves CPU time. It costs elsewhere: about 70 µs per write at 313 writes/s (2% of one core over
the client and three nodes), and 160 µs at 3,000. With every core busy it was worse in two runs of three;
the cause is not known. `TransportOptions::max_spin` of zero always sleeps.
