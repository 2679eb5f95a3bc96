# A full writer deleted an unlinked file that `O_PATH` held

**Found by** an independent, model-run test of the mount.

**Symptom.** `fstat` of the descriptor, or opening it again through /proc, gave `ESTALE` once the volume was full.

**Cause.** The kernel sends no `FUSE_OPEN` for `O_PATH`. Such a file looked like one whose `FUSE_FORGET` was still queued, and up to 8 later requests can overtake that
(`fuse_dev_do_read`). The writer deleted both kinds, to avoid a false `ENOSPC`.

**Fix.** A referenced orphan stays, and `df` counts it. Before a refusal or `statfs`, the mount reads ahead until no `FUSE_FORGET` can be queued, and postpones the other requests.

An independent, model-run test then got `ENOSPC` from an empty volume. A probe removes its private entry by a lookup that fails, and Linux 7.3.0 keeps the entry unless the error is `ENOENT`.

**Tests.** `test_probe_leaves_no_reference_to_an_unlinked_file`, `test_full_writer_keeps_a_file_that_only_o_path_holds`, and `test_space_is_free_once_the_last_reference_has_ended`, which fails without the read-ahead.
