# Where and when the mount and the daemons run

The mount's thread follows its caller's CPU, and the serving threads take the nice value -20 where they may. This replaces the
[reply threads](mount-latency.md).
