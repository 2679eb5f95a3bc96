# An attach failed after 14 to 16 s

**Found by** an independent, model-run test of availability.

**Symptom.** The root had no majority for 4 s, and the volume had none at all. `ramvol read` reported `no_quorum` after the promised 10 s.

**Cause.** The lookup at the root and the request to the volume each had a timeout of their own.

**Fix.** All but the first second of the lookup counts against the second timeout, in the library and in every command that attaches. A lookup that waited in an overloaded
root's queue for more than 8.5 s does not count, and neither does the creation of the volume.

**Cost.** After a slow lookup, an attach waits less long for the volume's own failover.

**Test.** `tests/system/test_attach_bound.py`.
