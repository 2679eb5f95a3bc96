# One refusal made a client repeat every open call

**Found by.** Independent, model-run tests of the core, the connectors and availability.

**Symptom.** With no fault, 2,048 reads of 1 MiB gave `no_quorum` and ten times the traffic, and 48 full pipelines of writes took
21 s.

**Cause.** A replica holds 1,024 blocked reads of a connection and 256 MiB of waiting writes, and refuses the rest. Each refusal
sent all open calls again, also those that the replica held, and a repeated write was replicated again.

**Fix.** A channel has at most 512 reads in flight, and the timeout of a waiting read counts from the latest verdict. A refusal
repeats only its call, or for a write also the later writes, which the leader refuses anyway.

**Test.** `RetryStorm.*`.
