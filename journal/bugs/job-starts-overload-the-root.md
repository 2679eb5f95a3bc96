# A burst of job starts made a busy root leader fail jobs

**Found by** the project's own run on 100 machines, and an independent, model-run test of availability.

**Symptom.** With too little CPU for the rate of new jobs, 46% of them failed with `no_quorum`, although the leader answered throughout.

**Cause.** The leader's queue notices extend only the calls of clients that have a connection. A client in the backlog of handshakes heard nothing. It
gave up its connection after 5 s, added others through proxies, and failed after 8.5 s.

**Fix.** A leader that has had a backlog of handshakes or requests for 1 s, and still answers, says so in its answers to heartbeats
(`controller/overload_detector.h`). The nodes pass that on in their answers to probes. A client then keeps its connection for up to 15 s of silence,
uses no proxy unless the leader's machine does not accept it, and extends its call by up to 60 s.

**Result.** 1,200 jobs against a leader that shares one CPU with 19 spinning processes, on four CPUs of a busy machine: 554 failed before. Afterwards none
failed in three runs, and the slowest took 31 s. Two further runs, while other tests used those CPUs, and one with 40 such processes, did not end within
120 s. It was not repeated on 100 machines.

**A second attempt.** The remaining failures are mostly attaches, probably to volumes that the same node leads. It now hands those over after 1 s of backlog, and new volumes avoid it. On four CPUs of an idle
machine, in alternating runs, 164, 0 and 285 jobs failed before, and 274, 17 and 58 after: **no clear gain**. The runs took 65 to 82 s before, and 59 to 63 s after. All four CPUs were busy.
Each waiting job also connected to three more nodes per second. It now stops that while it hears of the overload; the effect was not measured.

**On an idle machine.** With 32 CPUs, and the leader starved as before, none of 1,600 jobs at 200 starts per second failed in three runs. The slowest took 71 to 73 s.
On a busy machine, with the leader held to 5% of a CPU by signals, 330 of 1,200 failed.

**A third attempt failed.** The leader accepted no connection while handshakes were ready, and clients kept a silent connection for 60 s, so that the listen queue would
order them. In runs that alternated with those three, 814 jobs failed once, and twice the burst did not end within 120 s. It was dropped.

**What remains.** The bug is open. The leader admits no more jobs per second than before. A job that waits for 60 s still fails, and so does one of release 0.2.0 or earlier.

**Tests.** `RootBacklog.*`. Both tests of `test_root_overload.py` are expected to fail. CI runs the simulated one, and the burst needs `--full-size`.
