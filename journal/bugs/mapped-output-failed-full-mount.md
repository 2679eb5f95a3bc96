# A linker on a full volume failed the mount for good

**Found by** an independent, model-run test with real tools. lld and mold extend their output with `ftruncate` and fill it through a mapping. On a full volume every later call failed, `rm` included.

**Cause.** A refused write-back [ended the writer](../design/one-copy.md), because nothing else kept the loss from being silent.

| Option | Verdict |
|---|---|
| Reserve the space in `ftruncate` | A sparse file could no longer exceed the volume, and the kernel does not report the mapping |
| Remember the file only in the mount | A reader, or a successor after a crash, would read zeros behind a marker file that was written later |
| Make the whole file unreadable on the volume | One store into a hole would destroy the acknowledged pages of a database |
| Record the lost pages | Those records need space, which is what is missing |
| One marker in the inode, which makes all its holes unreadable | Chosen: [incomplete files](../../docs/design/incomplete-files.md) |

Dropping the lost pages from the writer's kernel was rejected by reading: that notification can wait for the page of a refused `write`, whose own drop is queued behind it.

With a volume of 16 MiB, 12 MiB of other files and an output of 8 MiB, mold now fails in its `rename`, and lld reports that it cannot write its output. After `rm` both link, and `run` exits with 0.

**Tests.** `test_file_incomplete_files.py`. All its cases fail with 0.3.0. It replaces `test_refused_stores_fail_the_mount`.
