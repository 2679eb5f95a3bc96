# A stalled handshake made an idle root leader report an overload

**Found by** an independent, model-run test of the core. The fix of [overload by job starts](job-starts-overload-the-root.md) had caused it.

**Symptom.** Beside one idle TCP connection to the root leader, a client whose path to that leader dropped large packets did not bypass it. `volume list` failed after 68.5 s.

**Cause.** Any pending handshake counted as a backlog. Clients of an overloaded leader wait 60 s longer, and try no other path.

**Fix.** A pending handshake counts only in an iteration of the event loop that had input from a listener, a handshake or the control plane. One iteration without it ends the backlog.

**Test.** `tests/system/test_idle_handshakes.py`.
