# `link` of an existing file failed with `ENOENT` beside `stat`

Found by an independent, model-run test of the mount: 3% of the calls with `--async`.

The kernel decrements its link count after the reply to `unlink` or `rename`. If it had meanwhile accepted the new count from another thread's `stat`, it reached 0, and `link` refused.
The mount now has the kernel discard those replies for a file that keeps another name.

Test: `test_link_of_an_existing_file_succeeds_beside_stat`.
