# A root request took effect after its command had ended

**Found by** an independent, model-run test of caches, and a model-run design review.

**Symptom.** The path to the root leader broke during a command, which then succeeded through another node or timed out. When the path
healed, TCP delivered the first attempt. It restored a ttl, which deleted the volume; moved a cache key back; created a deleted volume
again; removed a replacement node; or cancelled a later drain or upgrade.

**Cause.** Requests were idempotent, but nothing ordered an abandoned attempt before the requests that followed its call.

**Fix.** `controller/attempt_fence.h`. Every answer of the leader carries a nonce of its leadership and its clock. Each attempt of a change
carries that nonce, the call's deadline on that clock, a random operation id and its number. The leader refuses another nonce, a passed
deadline, and a number below the highest that it has seen. Only the latest attempt's answer completes a call, and a call with an attempt in
transit does not fail before its deadline. A retry of `node remove` finds its operation id in the node's record, and a `no_quorum` after an
unanswered attempt becomes `unknown_outcome`, also for `--finalize`.

A deadline alone does not suffice, because the duplicate can arrive within it. Resetting the socket misses open connections and proxies.

**Cost.** About 30 bytes for each request, and the leader keeps each operation for about 20 s. Clients of 0.2.0 or earlier send no attempt,
and stay exposed. The attempt of a client that is killed can start until the call's deadline, at most 8.5 s later.

**Tests.** `DelayedRequest.*`.

**With gateways.** `DelayedRequest.*` holds the attempt on each of three paths: from the client to the leader, from the client to its gateway, and from the gateway to the leader. Each test asserts that the path was taken.
