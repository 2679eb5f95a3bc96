# A reader's report waited behind its large reads

**Found by** CI: `test_large_reads_on_a_slow_link_expire_no_page` failed once, and then in 15 of 96 runs on a busy machine.

**Symptom.** Behind a link of 500 kB/s, the read of one file let the reader's lease expire. It dropped the pages of its other files, and a load from a mapping took up to 22 s. No answer was wrong.

**Cause.** Traces of the reader showed two.

| Cause | Fix |
|---|---|
| A report went on the control connection only if the data connection was already known to be late. A reader has one report in flight, so a later stall held it for up to 3.3 s | A report that is unanswered after 25 ms is duplicated there, whatever the link's state |
| The control connection was opened after 200 ms, when the reads had filled the link. Its handshake then took over 1 s | The first report opens it |

**Cost.** A remote reader that opens a file and ends within 200 ms makes one more handshake with the leader.

**Tests.** `StalledDataConnection.*` in `tests/sim/scenarios/reader_lease_test.cc`. Each fails without its fix.

**Open.** With both fixes the original test failed in 5 of 880 runs, at a load of 100 to 200 on 32 CPUs. Its load and limit are unchanged. Missing that limit is now an expected failure, but an error or a wrong byte is not.

| Case | Why it stays |
|---|---|
| The full link drops the control connection's packets too. In two of those runs a report took 1.0 and 1.2 s | The lease allows 0.9 s, and a reader that hears nothing must drop its pages. [A longer lease](stale-mapping-on-reader.md) broke the writer's 10 s |
| The reader learns of a change by reading the journal, behind its large reads. Until then no report renews its pages. An unrelated `mkdir` caused that in 4 of 8 runs. The other three of the five runs had no late report, and fit this cause | Not attempted. Responses with a payload share one ordered connection, so the journal would need another |
