# overlayfs with `index=on` lost a change to a hard-linked file

**Found by** an independent, model-run test with real tools.

**Symptom.** One job changed a lower file through one of its two names, removed that name, and read the change through the other.
The next job, with the same upper and lower volumes, read the old contents.

**Cause.** The kernel gives out file handles for every FUSE mount, but decodes one only while its inode is cached, unless the mount has
`FUSE_EXPORT_SUPPORT`. overlayfs stores the lower file's handle in its index. At the next mount it got `ESTALE`, and deleted the entry as stale.

**Fix.** Mounts support handles: they answer the lookups of `.` and `..`, after a confirmation, since no permission check precedes those.
Inode ids are never reused, so a handle needs no generation. `FUSE_NO_EXPORT_SUPPORT` was rejected, because Linux 6.1 lacks it. Other calls cost the same.

**Test.** `tests/system/test_file_handles.py`, for a writer, a reader and a sealed volume, and with overlayfs.
