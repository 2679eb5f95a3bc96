# The duration of `make test`

**Problem.** From a fresh clone, `make test` came close to 10 minutes on 2 cores.

All figures are CPU seconds on a shared 32-core VM with a load average of 40 to 200. The same work
varied by half with that load, so only pairs that ran at the same time are comparable. None was taken
on 2 idle cores. [The last section](#on-two-cores) has the current state.

| Part | CPU seconds | Largest items |
|---|---|---|
| Build | 1,230 | Simulator and scenarios 271, unit tests 207, `src/cli` 164, `src/root` 154. No file takes more than 20. |
| `ctest` | 133 | Scenarios, fixed seeds, the model of reads |
| System tests | 864 | Tools under daemon kills 149, recorded history 96, the README's demo 80, rebuild at 85% 63, partition of a fifth 57 |

The build is the largest part. In seven sample files, parsing and template instantiation
(`-fsyntax-only`) took 30 to 80% of the time.

| Option | Result |
|---|---|
| No debug information | 0 to 10% of a sample file. Rejected: stack traces need it. |
| `-O1` for the bodies of tests | 14 to 22% of three test files. Chosen. The libraries under test keep `-O2`. |
| `-O0` for them | 23 to 35%. Rejected, because the linker could then give the simulator unoptimized copies of inline functions. |
| Four shared sets of precompiled third-party headers | 10 to 40% of six sample files, and 57 s to compile the sets. Chosen at first, and replaced by the unity build. |
| Both together, one pair of whole builds | 1,974 to 1,554 s, or 21% less. Unit tests 199 to 120, simulator 421 to 312, `src/root` 209 to 172, `src/cli` 302 to 316. |
| In the test of tools under kills, comparing the whole volume only after a repetition that a kill interrupted | 91 s before and 96 s after. Dropped. |

`src/cli` gained nothing from its set, because each of its files instantiates the templates of CLI11 and
nlohmann/json again. The expensive system tests are fault tests, whose workloads and durations stay as they are.

## The unity build

With one translation unit per target, headers are parsed and templates instantiated once. One build of each, at a
load of 50 to 110:

| Part, in CPU seconds | Precompiled headers | Unity build |
|---|---|---|
| `make` | 847 | 418 |
| The rest of the build of `make test` | 585 | 316 |
| Total | 1,432 | 734 |

Part of the second row's gain is that `make test` no longer builds the benchmarks, the transport probe, the fleet
simulator and the fuzzers, about 100 s; `make lint` does. The costs:

- Files of one directory cannot reuse a name in their anonymous namespaces. About ten names had to change.
- The largest compiler takes 1.2 GiB instead of 0.75, and the longest file 55 s instead of 20, which bounds a build on many cores.
- The generated code differs. The simulator gives the same fingerprints, and executes 0.5% more instructions for seed 3.

Batches of 16 files would allow more parallelism, but a new file regroups the others and can reveal a collision between
two that it does not touch. `base` and `anchor` are left out, so that the daemon does not link the option parsers.

## On two cores

`make test` from a fresh clone under `taskset` with two CPUs, while the other 30 were saturated (load 60 to 110):

| Phase | Wall time, s | CPU time, s |
|---|---|---|
| Build | 404 | 734 |
| `ctest` | 74 | about 130 |
| System tests, 6 at a time | 409 | about 690 |

The tests take 8.1 minutes and pass. With the build it is 14.8 minutes, so **the 10 minutes are missed from a fresh
clone**; idle cores were not measured. The system tests keep both CPUs about 85% busy, so more workers would not help.
Handing out one test at a time (`--dist loadgroup`) took 433 s at a load of up to 160, and was dropped. The largest
items are the tools under daemon kills (183 and 113 s), the README's demo (161 s), the partition of a fifth (110 s) and the
recorded history (90 s), each while five other tests run.
