# An anchor aborted while its daemon was exiting

**Found by** the independent check of the promises, once, in a history of merges under faults, on a machine with a load average over 100. It breaks the first promise: a crash of a daemon lost the node.

**Cause.** Since 0.3.0 the anchor reads `/proc/PID/task/*/stat` of a daemon that cannot be reaped yet. If a thread is released between the `open` and the `read`, the `read` gives `ESRCH`.
libstdc++'s `basic_filebuf::underflow` then throws. A stream's own functions catch that, but `std::istreambuf_iterator` does not, so the anchor ended in `std::terminate`.
The close of the daemon's channel wakes the anchor just as the last thread exits, which aims it at that window. `run` and `mount` read the files of their ancestors in the same way.

**Fix.** `read_stat_file()` uses `std::getline`. No other use of that iterator is left.

| Other option | Why not |
|---|---|
| Catch every exception in the anchor's loop | It would continue from an unknown state, and would hide the cause |
| Let the daemon protect an anchor of 0.3.0, by keeping its channel open until it is reaped | The anchor's timer still reaches the window, and the code would only serve old anchors. The changelog says to restart them |

**How often an old anchor aborts.** These loops ran on three nodes, with a load average near 100 from other work. None reproduced it, so the rate depends on something that they lack, such as more threads or a preemption of the anchor.

| Anchor, daemon | Signal | Idle nodes | With 300 writes per second |
|---|---|---|---|
| 0.3.0, 0.3.0 | SIGKILL | 0 of 1,500 | The script failed |
| 0.3.0, 0.4.0 | SIGKILL | 0 of 1,500 | 0 of 2,000 |
| 0.3.0, 0.3.0 | Upgrade | Not run | 0 of 2,000 |
| 0.3.0, 0.4.0 | Upgrade | 0 of 1,500 | 0 of 2,000 |

In an upgrade the anchor does not watch the channel of the daemon that it has killed, so it is less exposed than in a crash.

**Test.** `PendingExitStatus.DoesNotThrowIfAThreadEndsDuringTheCall` reads a child whose threads keep replacing each other. Without the fix it failed within 0.1 s in five of five runs.
