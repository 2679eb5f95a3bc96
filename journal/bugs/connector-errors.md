# The connectors hid, delayed or invented errors

**Found by** an independent, model-run test of the connectors.

| Symptom | Cause | Fix |
|---|---|---|
| After a failed attach, nbdkit hung with `--run`, and exited 0 in the background | The plugin attached after the fork, since a client does not survive one | It also attaches and releases before the fork. A forked server whose second attach fails refuses its clients |
| `nbdkit -r` took the write attachment | nbdkit tells a plugin of `-r` only for each connection | The plugin reads the command line. A later test of that fix added bundles such as `-rU` and abbreviations such as `--readon` |
| Without a majority, the last of 64 queued reads failed after 32 s | Each of the 16 threads waited 8 s for each of its reads | For 0.25 s after a timeout, that thread's requests fail at once, as in `ramvol nbd`. It gets one only if no other thread is idle |
| nbdkit applied overlapping writes out of order | Its parallel threads race after they have read their requests | A writable export serves each connection's requests one at a time |
| `ramvol read` and `write` failed on a non-blocking pipe | `EAGAIN` was an error | They poll |
| A token under the wrong key or option was printed | Errors repeat their input | Every error shortens a token, and a secret given as `secret_file` is not repeated |

**Cost.** A start of nbdkit takes two attachments, so `writer_term` grows by 2. Its 4 KiB writes on one connection at depth 32 fell from 16,300-21,300/s to 9,400-10,500/s, in three
alternating runs on 4 CPUs with local nodes.

**Tests.** `tests/system/test_connector_errors.py`.
