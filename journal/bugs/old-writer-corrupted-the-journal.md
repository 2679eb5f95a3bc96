# A writer of 0.1.0 with an old size left a journal that became corrupt

**Found by** an independent, model-run test of the operator's tools, with no fault.

**Symptom.** After `volume update --size`, a job of 0.1.0 with an earlier token wrote a checkpoint. Some jobs later, every mount failed with `the journal of epoch=2 is corrupt`.

**Cause.** A writer cleared the other journal stream only up to the volume's size, which 0.1.0 takes from its token. The tail of the retired journal stayed beyond that, and the new journal grew into it.

**Fix.** A starting writer discards that whole stream, and the current one beyond its last page. Writers of 0.1.0 and 0.2.0 do not, so one that knows the new size can still grow the journal into such a tail.

**Test.** `WriterStart.DiscardsTheRestOfOlderJournals`.
