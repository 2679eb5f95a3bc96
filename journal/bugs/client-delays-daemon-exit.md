# A local client could prevent the restart of a killed daemon

**Found by** the project's own [journal](../design/untrusted-local-clients.md), which named the window.

**Symptom.** A client sent the daemon a descriptor of a file on its own FUSE mount, and the daemon was killed before it had read that. The node stayed down for as long as
that mount did not answer.

**Cause.** An exiting process releases the descriptors in its sockets, and a FUSE file with a write-back cache waits for its dirty pages then. The anchor started the next
daemon only after it had reaped this one.

**Fix.** What matters is that the old daemon cannot store to the segment, and a process leaves its address space before it closes its files. So the anchor also takes a daemon for
gone once `/proc` has shown for 0.2 s that each of its threads is exiting and has no memory. It reaps it later. `SO_PASSRIGHTS` was rejected, because it needs Linux 6.16.

**Cost.** The anchor reads its daemon's status at each wake-up, about once a second, so such a restart can take 1.7 s. The old daemon's other connections may stay open, and then
end by their timeouts. An anchor of an earlier release, or one whose `/proc` belongs to another PID namespace, still waits.

**Test.** `tests/system/test_daemon_exit.py`.
