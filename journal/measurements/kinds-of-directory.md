# Whole jobs in each kind of directory

`bench/jobs.py --no-clean-up`, at `a72f4089`, as root, with TLS and an emulated round trip of 1.5 ms, on a quiet VM of EPYC family 25. The first two rows ran alternately with the other three. Seconds of all three runs:

| | `cxx` | `node` | `python` |
|---|---|---|---|
| tmpfs | 3.51 / 3.40 / 3.33 | 3.69 / 4.00 / 3.65 | 4.76 / 4.58 / 4.62 |
| 0.3.0, `--async` | 7.36 / 7.50 / 7.36 | 8.31 / 8.78 / 9.07 | 11.3 / 10.6 / 11.2 |
| `--async` | 6.93 / 6.35 / 6.82 | 8.19 / 8.63 / 8.98 | 10.3 / 10.3 / 11.3 |
| `--cache`, a private FUSE mount | 3.63 / 3.85 / 4.00 | 4.77 / 4.95 / 5.30 | 5.46 / 5.97 / 6.11 |
| `--output`, staged | 3.46 / 3.31 / 3.23 | 4.13 / 3.62 / 4.15 | 4.73 / 4.87 / 5.09 |

A staged output meets the target of 1.1 times the tmpfs time for `cxx` and `python`, and `node` is at 1.12. A cache misses it, and a shared volume misses its 1.6: [its requests are forced](request-cost.md).
No peer ran in this series.
