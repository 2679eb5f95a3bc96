# inotify reported a name of 256 bytes

Found by independent, model-run tests of the mount and with real tools. The writer's probes reached files by a private name in the root directory, so a watch on it
got events that a standard buffer cannot hold. They now use [a private directory](hole-punch-failed-or-hung.md).

Test: `test_inotify_reports_no_call_of_the_mount_itself`.
