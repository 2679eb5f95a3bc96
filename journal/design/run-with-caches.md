# The order of a job's last steps with caches

**Problem.** A run can have several caches and volumes, and each can fail at its flush or its seal. A key must move only if the run's exit
code is 0, but a publication cannot be undone.

| Option | Result |
|---|---|
| Flush, seal and publish each cache in turn | The second cache's failed seal would give an error code after the first key had moved |
| One root entry for all keys of a run | Atomic across keys, but a root record holds one key, and no job that we tried depends on two caches agreeing |
| **Flush all, seal all, then publish each** | Every step that decides the exit code precedes the first publication. A sealed clone that is not published ends by its TTL |

Caches are cloned after the volumes are attached, so a job that waited with `--wait` gets a recent version, and holds no reservation meanwhile.
They are sealed before the volumes of `--seal`, so that a lapsed cache leaves no sealed artifact.

**An unreadable version.** The root skips what it knows to be lost or unavailable, but it learns of a pause only after seconds. So a mount that
fails to load its layers also gives up that clone, and asks again with the later keys. That costs one operation timeout, 8 s, against a failed job.

## 64 builds at once

Eight machines of 2 cores, each a node that ran eight jobs, at 67358d8. Each job compiled 201 C files through ccache, two of them its own, with a pause of 80 ms
after each so that the faults met running jobs. Every daemon was killed 12 times, 1.5 s apart on average. After 5 s the anchor of the root leader was killed, on the machine that had made the version.

| | That run, and a second at de96b6f |
|---|---|
| Right output, and the object files and hit count of a local copy of the cache | 64 of 64 in both, each with 199 hits and 2 misses |
| Until the command started; from its exit to that of the run | 0.12 to 0.52 s; 0.04 to 0.16 s |
| Volumes 35 to 60 s later | The current version and its one layer |
