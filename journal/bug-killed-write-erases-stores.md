# Open: a killed write can erase the stores in its page

Found by an independent, model-run test on Linux 6.1 and 6.12: 7 of 80 files, without root and with `--async`.

After a withdrawn request, `fuse_send_write_pages` of those kernels clears the up-to-date flag of the page, also if it is dirty. A `read` or a fault then refills it from the volume.
[The drop at the killed process's close](bug-killed-write-stayed-cached.md) writes the page back first, so only a read between the signal and that close still loses the stores.

The page is locked during that read, so the mount cannot have it written back then, and `FUSE_NOTIFY_RETRIEVE` skips it. An error would keep the stores, but fail the read, and the mount
does not know which page it is. Next to try: fail only the reads of a mapped file between a withdrawal and a write-back of that file.

Test: `test_killed_write_keeps_the_stores_in_its_page`, which is expected to fail.
