# With `--write-back`, a change by path returned unsaved

Found by an independent, model-run history of the mount. `truncate(path, 0)` returned before it was saved if its thread had the file open, and so did `chmod` while
a child held the descriptor.

The kernel sends the same request for `chmod` and `fchmod`, and the mount guessed from the thread which one it was. It now defers only what names a descriptor:
creation, `write`, `ftruncate` and `fallocate`. So `fchmod`, `fchown`, `futimens` and `fsetxattr` cost a round trip in that mode, and
`test_only_changes_through_descriptor_are_deferred` no longer expects `fchmod` to return.

Test: `test_change_by_path_waits_although_its_thread_has_the_file_open`.

## Still open: `syncfs` and `umount`

Both succeed without saving deferred changes. These are the kernel's hooks, from its source:

| Hook | 6.1 and 6.12 | 7.3.11 |
|---|---|---|
| `FUSE_SYNCFS` | Only virtiofs | Also `fuseblk` |
| `FUSE_DESTROY` | `fuseblk` and virtiofs, at the last unmount. Its error is ignored | The same |
| The write-back of a page that the mount keeps dirty | `syncfs` waits only for its copy | `syncfs` does not wait (`SB_I_NO_DATA_INTEGRITY`) |

So no fix exists without root, nor for `syncfs` on 6.1 and 6.12, and `umount` can never report a failure. For the rest, `fuseblk` needs a block device for each mount, and was not built.
`ramvol unmount` and `fsync` do save. Test: `test_call_waits_for_deferred_changes`, which is expected to fail.
