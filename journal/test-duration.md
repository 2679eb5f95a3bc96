# The duration of `make test`

**Problem.** From a fresh clone, `make test` came close to 10 minutes on 2 cores.

All figures are CPU seconds on a shared 32-core VM with a load average of 40 to 200. The same work
varied by half with that load, so only pairs that ran at the same time are comparable. None was taken
on 2 idle cores.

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
| Four shared sets of precompiled third-party headers | 10 to 40% of six sample files, and 57 s to compile the sets. Chosen. |
| Both together, one pair of whole builds | 1,974 to 1,554 s, or 21% less. Unit tests 199 to 120, simulator 421 to 312, `src/root` 209 to 172, `src/cli` 302 to 316. |
| Unity builds | Not built. Helpers in anonymous namespaces of different files would have to have different names. |
| In the test of tools under kills, comparing the whole volume only after a repetition that a kill interrupted | 91 s before and 96 s after. Dropped. |

`src/cli` gains nothing from its set. The likely cause is that most of its files include CLI11 and
nlohmann/json, whose templates each file instantiates again. Keeping those two out of its headers is
the next step. The expensive system tests are fault tests, whose workloads and durations stay as they are.
