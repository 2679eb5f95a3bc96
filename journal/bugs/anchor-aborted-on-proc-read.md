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

## Running anchors of 0.3.0 and 0.4.0

An independent tester found what the loops above lacked: a second thread, which the node cache starts. The first thread stays a zombie until the anchor reaps it, so its file never gives `ESRCH`. With the cache in use, 3 of 15,600 kills ended an anchor of 0.4.0.

An upgrade does not replace anchors, so asking users to restart them was no fix. The new anchor says `allows_threads` in its start message. Without that, the daemon starts no I/O thread, and populates the slabs of its node cache on the event loop, one in 20 ms.
The cost was not measured: such a node encrypts on one thread as 0.4.0 did, and a page fault can delay its writes by up to 7 ms while its cache grows.

| Anchor | Kills of the new daemon, each after an export through its node cache | With several threads | Ended anchors | Failed writes beside them |
|---|---|---|---|---|
| 0.3.0 | 34,002 | 0 | 0 | 0 of 3,705 |
| 0.4.0 | 34,003 | 0 | 0 | 0 of 3,657 |
| 0.5.0 | 34,002 | 33,874 | 0 | 0 of 3,642 |

The upgrade still kills one daemon of 0.4.0 under each old anchor. The new binary runs before that, and could avoid the window only by stopping the anchor or the old daemon's children with signals, which a crash of it would leave stopped. That was not built.

**The anchor's other paths.** Reading them found two more ways to lose a node. `SIGXFSZ` from a log at its size limit ended the anchor. And a failed upgrade to a very long path made every later start message too large, so no daemon started again.

**Tests.** `test_daemon_under_an_old_anchor_has_one_thread`, `test_anchor_outlives_a_log_at_its_size_limit` and `test_daemon_restarts_after_a_request_for_a_path_that_fills_a_message` failed without their fixes.
`test_anchor_outlives_invalid_messages_and_keeps_no_descriptor_of_them` and `test_upgrade_that_ends_an_anchor_loses_nothing_and_can_be_repeated` guard what already held.
