# With `--write-back`, a change by path returned unsaved

Found by an independent, model-run history of the mount. `truncate(path, 0)` returned before it was saved if its thread had the file open, and so did `chmod` while
a child held the descriptor.

The kernel sends the same request for `chmod` and `fchmod`, and the mount guessed from the thread which one it was. It now defers only what names a descriptor:
creation, `write`, `ftruncate` and `fallocate`. So `fchmod`, `fchown`, `futimens` and `fsetxattr` cost a round trip in that mode, and
`test_only_changes_through_descriptor_are_deferred` no longer expects `fchmod` to return.

Test: `test_change_by_path_waits_although_its_thread_has_the_file_open`.
