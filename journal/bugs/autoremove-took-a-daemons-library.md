# After a downgrade of the package, `apt autoremove` removed a library of the running daemon

**Found by** a review of the change that linked the daemon with mimalloc. No release had the bug.

**Cause.** An anchor holds its daemon's binary open, but loads that binary's libraries again at each restart. The package of 0.4.0 does not depend on `libmimalloc2.0`.
A rollback installs that package and then switches the daemons. If `apt autoremove` ran in between, a daemon that ended could not start again, and neither could a failed switch return to it.
The anchor kept the data, and the node was down until `systemctl reload ramvol`.

**Fix.** The package has a configuration file for apt that lists the daemon's new libraries under `APT::NeverAutoRemove`. dpkg keeps such a file through a downgrade, and deletes it with a purge.
The daemon of 0.4.0 needs no library that this one lacks, so an upgrade had no such problem.

**Not built.** Debian 12 has no static mimalloc. Loading it only if it exists would be a fallback with a second allocator to test.

**Cost.** After a removal of the package without a purge, apt keeps the library.

**Tests.** `test_service.py` downgrades, runs `apt-get autoremove` and kills the daemon. It needs `--full-size`, so `test_unpacked_package` also checks that apt reads the exemption.
