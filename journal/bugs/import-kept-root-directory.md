# The first writer of an import did not get its root directory

**Found by** an independent, model-run tester. It was a regression of [the import without a clone](import-reserved-size-twice.md), and in no release.

**Symptom.** After `volume import` without `--seal`, a job with `--user` got `EACCES`, and the mode 0755 of an archive's root left the writer's mount open to all users.

**Cause.** Only the first writer of an empty volume or of a clone took the root directory. The import had become neither.

**Fix.** An import's checkpoint has an epoch that no other volume reaches. A writer that finds that epoch, and no change after the checkpoint, is the first. Epoch 1 could not tell that, because any volume has it after its first checkpoint, and a later writer would then undo a `chmod`.
Programs of 0.4.0 accept any epoch, but as the first writer of such a volume they leave the root directory as the archive had it.

The tester then found that `volume seal` made that directory private too, because it writes the index as a writer. That writer now leaves the directory alone.

**Tests.** `test_only_the_first_writer_of_an_import_takes_its_root_directory` and `test_seal_keeps_the_root_directory_of_an_import`.
