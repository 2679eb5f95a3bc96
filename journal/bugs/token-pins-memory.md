# One token pinned gigabytes of a daemon's memory

**Found by.** A model-run review of the documentation.

**Symptom.** Idle connections of one read-only token held 1.6 GiB, and could by the limits hold 15 GiB.

**Cause.** Incomplete frames, payload chunks and shared rings were bounded only by the number of connections.

**Fix.** The buffers of all tokens' incomplete frames have a budget of 768 MiB, and the volume with the most loses a connection. A
buffer counts at its full size, because its pages stay resident from earlier uses. A volume's tokens of one mode get 64 pairs of
rings, so further local clients use the socket, which is 10-25% slower. Only eight connections of a read-write token may send
chunks, and none of a read-only one.

**Test.** `tests/system/test_token_limits.py`.
