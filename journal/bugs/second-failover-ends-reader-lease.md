# A second change of the leader ended a reader's lease early

**Found by** an independent, model-run test of the reader.

**Symptom.** A reader was cut off during two failovers, and reconnected in between. A write then returned after 0.74 s, and the reader's mapping still had the old byte.

**Cause.** The [digest](stale-mapping-on-reader.md) named the reader as missing, with the rest of its wait. Its report changed only that part of the sum,
so the leader granted a lease without a new digest. The next leader inherited the short wait.

**Fix.** A report also waits for a new digest if the sum of the missing readers has changed.

**Test.** `ReaderLease.IsNotShortenedBecauseItsReaderWasMissing`.
