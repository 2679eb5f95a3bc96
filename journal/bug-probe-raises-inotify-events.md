# A probe raises inotify events on a watched file (open)

**Found by** an independent, model-run test of the mount.

**Cause.** A writer's probe opens the file to load or inspect a page. Its private directory hides that from a watch on the parent, but not from one on the inode.

**No fix was built.** Only the descriptors of fanotify raise no events, and they need root. Without the probe, an unaligned write is torn, which is worse.

**Test.** `test_unaligned_append_reports_no_open_of_its_file` is expected to fail.
