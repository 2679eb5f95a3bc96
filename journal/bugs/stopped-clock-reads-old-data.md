# A replaced writer whose clock has stopped reads its old data (open)

**Found by** a model-run comparison of the documentation with the promises.

**Symptom.** A writer with `--lease-reads`, `--write-back` or `--async` is paused together with its clock, as a virtual machine can be. A successor changes a file.
After the pause, the first writer reads the old contents until the verdict of its next renewal arrives, or its deadline passes. Its writes are refused.

**Cause.** These modes answer the writer's own reads from memory until the attachment's deadline on the local clock.

**Why no fix is possible in these modes.** The writer's memory and clock are the same as in a history without the pause. Only a message tells the two apart, and a
message for each read is the default mode.

**Test.** `tests/system/test_stopped_clock.py` preloads a clock that omits the pause. The read with `--lease-reads` is expected to fail. The default mode's read, and the
refusal of writes, must pass.
